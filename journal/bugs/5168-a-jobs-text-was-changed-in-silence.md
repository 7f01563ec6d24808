# A job's text was changed in silence

- Bug: clients-25
- Status: fixed
- Found by: an independent test of the clients
- Tests: `TestADocumentIsReadAlikeInEveryEncodingAndLosesNoWord`, `TestTextThatJSONWouldChangeIsRefused`

| How it showed | Cause | Fix |
| --- | --- | --- |
| A file in UTF-16 lost the `!` before a command. | The check read raw bytes, and the YAML library decoded them later. | Convert to UTF-8 before any check. |
| `&copy Shop` became `Shop`. | YAML takes the first word for an anchor. | Refuse an unused anchor on an unquoted value. |
| A Latin-1 byte in an argument became U+FFFD. | JSON replaces it. | `Spec.Validate` refuses it. |

The cost is that a file with an unused anchor on such a value must drop it.
