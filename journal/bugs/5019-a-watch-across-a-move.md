# A watch missed a key that came and went after a move (recorded-2)

An independent check of recorded requests watched a missing key in a cell whose clocks were 50 s ahead, and drained that cell. The key was put and deleted at its new home, and the watcher's transaction still ran.

The version of a missing key is a reading of its range's clock, and the condition held unless a later one was found. The new home's clock had never heard of that reading, and was behind it.
The condition now needs the same version. Under one leader that changes nothing, since the version only rises.

The test is `TestAWatchOfAMissingKeyFailsAtANewHomeWhoseClockIsBehind`. The fix has no cost.
