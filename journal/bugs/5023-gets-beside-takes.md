# An idle fleet refused GETs beside takes (clients-28)

An independent test of the clients had 40 connections read a stock and 40 take from it, 40 ms from its home. About a third were refused as `overloaded`.

A batch ended wherever the kind of command changed, so a round trip carried about two. A batch now passes over a command that cannot join it, if that is its connection's last and has one tag.
Nobody can tell that such a command ran later. It stays at the front, and so leads the next batch.

The test is `TestGetsOfManyClientsShareARequestThoughTakesCameBetweenThem`. The fix has no cost.
