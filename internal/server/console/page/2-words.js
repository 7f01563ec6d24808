// Numbers, in the forms that people read.

/** @type {(n: number) => string} */
const whole = (n) => Math.round(n).toLocaleString("en-US");

/** @type {(n: number, noun: string) => string} */
const plural = (n, noun) => `${whole(n)} ${noun}${n === 1 ? "" : "s"}`;

const compact = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 }).format;

/** @type {(time: string) => string} */
const clock = (time) => new Date(time).toLocaleTimeString("en-GB");

/** @type {(time: string) => string} */
const moment = (time) => new Date(time).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "medium" });

const byName = new Intl.Collator("en", { numeric: true }).compare;

/**
 * duration rounds up, so that a bound stays one.
 * @type {(ms: number | null | undefined) => string}
 */
function duration(ms) {
  if (ms == null) return "unknown";
  /** @type {[number, number, string][]} */
  const units = [[172800e3, 86400e3, "d"], [7200e3, 3600e3, "h"], [120e3, 60e3, "min"], [1e3, 1e3, "s"], [-Infinity, 1, "ms"]];
  const [, size, unit] = units.filter(([from]) => ms >= from)[0];
  return `${ms < 10 * size ? Math.ceil((10 * ms) / size) / 10 : Math.ceil(ms / size)} ${unit}`;
}

/** @type {(n: number) => string} */
function bytes(n) {
  const power = Math.min(Math.floor(Math.log2(n || 1) / 10), 5);
  return `${Number((n / 1024 ** power).toPrecision(3))} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
}

/**
 * groups returns [name, items] in order of name.
 * @type {<T>(items: T[], nameOf: (item: T) => string) => [string, T[]][]}
 */
const groups = (items, nameOf) => [...Map.groupBy(items, nameOf)].sort(([a], [b]) => byName(a, b));

/**
 * worst is the longest of some bounds, or null if one is unknown.
 * @type {(bounds: (number | null)[]) => number | null}
 */
const worst = (bounds) => (bounds.every((bound) => bound != null) ? Math.max(...bounds) : null);

/**
 * The status calls a stream lagging from five seconds.
 * @type {(ms: number | null | undefined) => string}
 */
const lagTone = (ms) => (ms == null || ms >= 5000 ? "bad" : ms >= 2000 ? "warn" : "good");

/**
 * quoted is for a POSIX shell, which would take a first word with a = for an assignment.
 * @type {(word: string, i: number) => string}
 */
const quoted = (word, i) => ((i === 0 ? /^[\w./:@-]+$/ : /^[\w./=:@-]+$/).test(word) ? word : `'${word.replaceAll("'", "'\\''")}'`);
