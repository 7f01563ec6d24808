# An import beside checkout

- Date: 2027-01-10. Status: current.

In [6801](6801-listing-and-importing.md), an import of stock at full speed raised checkout's p99 by half. It now slows down while the inventory has a cart from the last minute.
