# Counting the calls that fail for a dead cell

## The problem

With one cell of three dead, 87% of a user's carts failed, while the console said "none refused" and no metric moved. Requests were counted only by the node that leads their range.

## Options

| | |
| --- | --- |
| A new metric for every forwarded call | Dashboards on `failed_requests_total` would stay blind. |
| Count every failed forwarded call in the existing metrics | A node that only forwards would seem to refuse all its requests for load, and raise a critical alert. |
| **Count those that no range has counted** | Chosen. A listener's own lack of room has its own code, for the same reason. |

A Go client sends straight to the dead cell, so no live node sees its calls. The console cannot count them. While a cell is down it therefore says "at least", or names the cell, and never "none refused".

## A task's missing output

`job logs` reported the size of the deleted files, with about 20 bytes of time and stream for each line, as what the task had printed: five times too much for lines of five bytes.
Each file's name now also has the count of printed bytes before it, and a cursor has it too. A marker record in each file would have done the same, but would have shifted the offsets that a tail relies on.
