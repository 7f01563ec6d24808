# 6230. Contracts with outside systems

Two reviews tried the new features against other products' bug reports, and against the specifications of S3, OCI and DNS. Journals 6121, 6150 and 6151 fixed the losses and wrong answers.
This entry accounts for every row. No real provider or public registry was tried: the servers are stand-ins on loopback.

## Choices

**Roles for a bucket.** The AWS SDK's `config` package would read every setting for us, but one of its modules could not be had from the module proxy. So `backup/profile.go` reads the profile,
and minio-go's providers ask for the keys. A role's keys last an hour, and a signed URL dies with them. A refused piece is therefore sent again if signing now gives another session, and only then.

**The cache of images and a password that changes.** Some registries' passwords last 12 hours, and each change fetched and unpacked everything again.

| A blob's key has | Verdict |
| --- | --- |
| The registry and the login | As it was. |
| The registry and the user's name | A wrong password would get a private image. |
| The registry, with the login only for manifests | Whoever can push a manifest could name another repository's layer. |
| **The repository, with the login only for manifests** | Chosen. It is how registries grant access. A base layer is now downloaded once for each repository, and not for each registry. |

**`args` is always a list,** and is refused beside `command`. Other fields take one string for a list of one, but `args: -l /` would then be a single argument.

## Every row

| Row | Result | Test |
| --- | --- | --- |
| A field's line breaks, padding, glued rows | Exact, or refused with the line | `TestAFieldHasExactlyTheBytesThatItsWriterMeant`, `TestABadFileIsRefusedWithItsLine` |
| An inch mark, a line of spaces, `.tsv` | Read. So now are the row numbers of pandas and R, and PowerShell's `#TYPE` line. | `TestFilesAreReadAsPeopleSaveThem`, `TestAFilesNameSuggestsItsFormat` |
| A CSV with bare carriage returns | Refused with advice: such files are seldom UTF-8 | `TestABadFileIsRefusedWithItsLine` |
| Cursors and work that outlive their table | Fixed | `TestWorkOfManyRequestsStaysWithItsTable` |
| Files that a command writes | Fixed. `drill record` now uses `outfile` too. | The tests of `outfile` |
| A value that reads as another change | Fixed | `TestTheChangeFeedOfACellThatStandsAlone` |
| A drop during a backup | It starts again | `TestABackupStartsAgainAfterAMoveOrADrop` |
| An expired row; an empty file and no table | Fixed | `transfer_test.go` |
| S3: damage on the way, Object Lock | Each piece has `Content-MD5` | `TestWhateverIsDamagedOnItsWayIsSentAgain` |
| S3: a lasting 400 | Final | `TestAPieceThatIsRefusedForGoodIsSentOnce` |
| S3: a lost or stalled answer, to a claim or a completion too | Fixed | `TestAnyOneAnswerOfTheStorageMayBeLost` |
| S3: pieces of one size | Fixed, up to 70 GiB a range | `TestAllPiecesButTheLastHaveOneSize` |
| S3: `role_arn`, web identity, `services`, errors of a login | **Fixed here** | `TestSettingsGiveTheEndpointAndTheKeysOrSayWhyNot`, `TestABackupOutlastsTheKeysOfItsRole` |
| S3: `mfa_serial`, keys from a machine's metadata | Refused by name. A code cannot be typed again during a backup, and the command never asks a metadata service. | The same |
| Images: whiteouts, hard links, pipes, links, a missing working folder | Fixed | `TestATreeIsWhatItsLayersGiveInOrder`, `TestAWorkingFolderThatTheLayersLackCanBeWrittenIn` |
| Images: `/work`, `STOPSIGNAL`, the limits, the user's name | Fixed | `TestTasksRunInImages` |
| Images: arguments for an entry point | **Fixed here** | The same |
| Images: the user owns no file, and 0600 becomes 0660 | Kept, and documented. Runs with different user IDs share one tree. | |
| Images: extended attributes | Left out, and documented. A task may gain no capability, so a file that asks for one would fail to start. Those of overlayfs would change the tree. | |
| Images: an index's unknown entries and variants | Fixed | `TestAnIndexLeadsToTheImageThatAnyMachineOfThisKindRuns` |
| Images: `volatile` needs Linux 5.10 | The manual asks for that | |
| Registries: 429 | `registry_down`, after the library's retries | `TestABusyRegistryIsNotTheImagesFault` |
| Registries: a download that breaks or stalls | **Fixed here.** It failed the task. | `TestEachDownloadFromARegistryMayBreakOrStallOnce` |
| Registries: a new password | **Fixed here** | `TestANewPasswordFetchesOnlyTheManifestAndAWrongOneGetsNothing` |
| DNS: names above a job, and its case | Fixed | `TestDNSFindsAServiceInAnyCaseAndDeniesNoNameAboveIt` |
| DNS: the apex, EDNS versions, padded queries | Fixed. **`ANY` now has an answer, and a transfer is refused.** | `TestEachNameGetsItsAnswer` |
| Pebble: a compressed filter | **It now counts as damaged,** and so hides no key. No release writes one. | None |
| Pebble: `-tags invariants` | `scripts/soak` runs it. CI has no time to spare. | |

## What remains

- A broken download of a layer starts from its beginning.
- A profile's `duration_seconds`, and a web identity's `role_session_name`, are not read.
- A registry that stays busy for more than a few seconds fails a task that no node of its cell has the image for, which uses up a retry.
