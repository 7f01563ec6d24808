# A checksum alone gets no cached file

- Bug: review-892
- Status: fixed
- What happened: A job that knew only a file's checksum got the file that another job had fetched from a secret URL.
- Test: `TestAChecksumAloneGetsNoJobTheFileOfAnother` in `internal/jobs/runner/fetch`
- Found by a random generator: no

## How it showed

An independent review of [804](804-no-job-fetches-a-hidden-file.md) placed a file, and then asked the cache for the same checksum with another source. It got the file.

## The cause

The cache named its files by their checksums, and never looked at the source of a file that it had. But a checksum is often published, while the URL holds the
credential. A short secret can also be found by trying the checksums of guesses.

## The fix

A cached file's name is a hash of its checksum and its whole source, with the password and the query. A job gets a cached file only if it could have asked the source.

## The tests

The test above fails without the fix.

## The cost

A node fetches the same content once for each source, so a URL that is signed anew for each job is fetched anew. The names in `files/` changed. A file with an old
name is never used, and is deleted when the cache needs the room.

## Review

A second independent review read the fix and found no fault. No existing test changed, and the new one passed three runs of three with the race detector. A cached file is still
given to a job with the same source and checksum after that source has withdrawn it. No new attack was run.
