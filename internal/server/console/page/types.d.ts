// The page's own types. Those of the feeds are in feeds.d.ts.

/** What an element may hold. Anything falsy but 0 is left out. */
type Child = Node | string | number | boolean | null | undefined | Child[];

type Classes = string | false | undefined | Classes[];
type Attributes = { class?: Classes; [name: string]: Classes | number | null };

/** The page draws a status only if it has cells, and so a sample. */
type Fleet = FleetView & { cells: CellStatus[]; samples: Sample[] };

type Feeds = { fleet: Fleet; kept: KeptView; jobs: JobsView; teams: QuotaList; loans: Loan[] | null; events: EventList; job: JobView };

/** An answer of a feed. With neither a value nor an error, the first answer has yet to come. */
type Edition<T> = { at?: string; value?: T; error?: string };

type ShownNode = NodeStatus & { troubles: string[] };
type Charted = "requests" | "refused" | "p50" | "p99" | "lag";
type Fact = [name: string, value: Child] | false | undefined;
