# A dead home was adopted

Seed 1046 of `TestFleetSeeds` found this, once other fixes had shifted its schedule. The rule that it broke is in 8ccf7e51 too.

A cold home was waiting for its standby when it was destroyed. Its last reports were held on a cut link, and arrived 6 s later, just as an operator failed the standby's cell over.
The directory took the home for live, and adopted it unasked. That retired the only surviving copy, so the span could no longer be failed over.

Our first guess was that the rule never asked whether the home was live. It did, but a report counts from its arrival.

The directory now adopts a home unasked only after it has reported having a map with the standby's failover. Polling the home would show the same, but a poll can time out for ever on a slow link.

`TestStoryALateReportDoesNotGetADeadHomeAdopted` shows it. Such a home opens one round trip later.
