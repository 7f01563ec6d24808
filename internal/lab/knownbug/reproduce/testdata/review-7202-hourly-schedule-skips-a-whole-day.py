#!/usr/bin/env python3
"""A job is to run in every hour of one day, on which its zone's clocks jump from 00:00 to 01:00. It must run on that day.

In the control, it is to run on the day after.
"""

import datetime as dt
import json
import zoneinfo

from lib.devfleet import started
from lib.scene import CONTROL, NoScene, Verdict, judge, path


def next_jump() -> tuple[zoneinfo.ZoneInfo, dt.date]:
    for name in "Africa/Cairo", "Asia/Beirut":
        zone = zoneinfo.ZoneInfo(name)
        for ahead in range(2, 364):
            day = dt.date.today() + dt.timedelta(ahead)
            offset = lambda hour: dt.datetime.combine(day, dt.time(hour, 30), zone).utcoffset() or dt.timedelta()
            if offset(1) > offset(0):
                return zone, day
    raise NoScene("neither zone jumps at midnight within a year")


def scene() -> Verdict:
    zone, day = next_jump()
    day += dt.timedelta(1 if CONTROL else 0)
    f = started(1, "--memory=512MiB", batch=1)
    cron = "15 * %d %d *" % (day.day, day.month)
    with open(path("job.json"), "w") as file:
        json.dump({"name": "report", "command": ["true"], "schedule": {"cron": cron, "zone": zone.key}}, file)
    f.must("job", "run", path("job.json"))
    status = f.must("job", "status", "report")
    first = dt.datetime.fromisoformat(status.get("job", status)["next_run"].replace("Z", "+00:00")).astimezone(zone)
    return first.date() != day, f"`{cron}` in {zone.key} should first run on {day}, and its next_run is {first}"


judge(scene)
