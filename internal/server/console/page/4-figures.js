// The row of figures, with their charts.

/** @type {(fleet: Fleet) => void} */
function showFigures(fleet) {
  const { samples } = fleet, now = samples[samples.length - 1], many = fleet.cells.length > 1;
  show("figures",
    figure("Throughput", now.requests == null ? "unknown" : [whole(now.requests), h("small", " requests/s")],
      now.requests == null ? "no cell reports" : mayBeCutOff(fleet) ? h("span.warn", "in the cells that answer") : refusals(now, cellsDown(fleet)),
      chart(samples, { requests: "accent", refused: "bad" }, compact)),
    figure(many ? "Latency in the slowest cell" : "Latency", now.p99 ? [duration(now.p99), h("small", " p99")] : now.requests == null ? "unknown" : "idle",
      now.p50 != null && `${duration(now.p50)} p50, of those answered`,
      chart(samples, { p99: "accent", p50: "good" }, duration)),
    lagFigure(fleet.streams, now, samples),
    nodesFigure(fleet));
}

/**
 * A request that a Go client sends to a dead node is counted nowhere, so the count is then only a lower bound.
 * @type {(now: Sample, down: string[]) => Child}
 */
function refusals(now, down) {
  if (down.length === 0) return now.refused ? h("span.bad", `${whole(now.refused)}/s refused`) : "none refused";
  return h("span.bad", now.refused ? `at least ${whole(now.refused)}/s refused` : `requests for ${down.join(", ")} fail`);
}

/** @type {(title: string, value: Child, note: Child, picture?: Child) => Element} */
const figure = (title, value, note, picture) =>
  h("div.panel.figure", h("h2", title), h("div.heading", h("strong", value), h("span.faint", note)), picture);

/** @type {(streams: StreamStatus[] | undefined, now: Sample, samples: Sample[]) => Element} */
function lagFigure(streams, now, samples) {
  const title = "Lag between cells";
  if (!streams) return figure(title, "none", "no cell has a standby");
  const tone = lagTone(now.lag), unknown = streams.filter((s) => s.lag_ms == null).length;
  return figure(title, h("span", { class: tone !== "good" && tone }, duration(now.lag)),
    `${unknown ? `for ${unknown}` : "worst"} of ${plural(streams.length, "stream")}`,
    chart(samples.map((s) => ({ ...s, lag: s.lag ?? s.lag_at_least })), { lag: tone === "good" ? "accent" : tone }, duration,
      (s) => s.lag_at_least != null));
}

/**
 * The status lists a silent cell's nodes only if the asked node remembers them.
 * @type {(fleet: Fleet) => Element}
 */
function nodesFigure(fleet) {
  const nodes = allNodes(fleet), listed = new Set(nodes.map((n) => n.cell));
  const uncounted = fleet.cells.filter((c) => c.silent && !listed.has(c.name)).map((c) => c.name);
  if (fleet.directory && !listed.has("directory")) uncounted.push("the directory");
  const note = uncounted.length > 0 && h("span.bad", `not counting ${uncounted.join(", ")}: no answer`);
  /** @type {(holds: (n: ShownNode) => unknown) => number} */
  const count = (holds) => nodes.filter(holds).length, live = count((n) => n.state === "live");
  /** @type {(tone: string, name: string, n: number) => Element} */
  const line = (tone, name, n) => h("div.tally", h("span", name), bar(n, nodes.length, tone), h("b", whole(n)));
  return figure("Nodes", [whole(live), h("small", ` of ${whole(nodes.length)} ${mayBeCutOff(fleet) ? "in sight" : "live"}`)], note, h("div",
    line("warn", "suspect", count((n) => n.state === "suspect")),
    line("bad", "dead", count((n) => n.state === "dead")),
    line("lent", "on loan", count((n) => n.loan))));
}

/**
 * chart draws from zero, and leaves a gap where it has no sample. It shades the samples that are only lower bounds.
 * @type {(samples: Sample[], tones: Partial<Record<Charted, string>>, format: (n: number) => string, isBound?: (s: Sample) => boolean) => Element}
 */
function chart(samples, tones, format, isBound = () => false) {
  const longestStep = 20e3, end = Date.parse(samples[samples.length - 1].at), lines = /** @type {[Charted, string][]} */ (Object.entries(tones));
  const span = Math.max(end - Date.parse(samples[0].at), 60e3);
  const top = Math.max(...samples.flatMap((s) => lines.map(([field]) => s[field] ?? 0)));
  const x = (/** @type {Sample} */ s) => 100 - (100 * (end - Date.parse(s.at))) / span;
  const runsOf = (/** @type {(s: Sample) => boolean} */ holds) => {
    /** @type {Sample[][]} */
    const runs = [[]];
    samples.forEach((s, i) => {
      if (!holds(s) || (i > 0 && Date.parse(s.at) - Date.parse(samples[i - 1].at) > longestStep)) runs.push([]);
      if (holds(s)) runs.at(-1)?.push(s);
    });
    return runs.filter((run) => run.length > 0);
  };
  const paths = lines.filter(([field]) => samples.some((s) => s[field])).map(([field, tone]) =>
    runsOf((s) => s[field] != null).map((run) => run.map((s) => [x(s), 100 - (95 * (s[field] ?? 0)) / top])).map((run) => [
      h("path.area", { class: tone, d: `M${run[0][0]},100 L${run.join(" ")} V100` }),
      h("path.line", { class: tone, d: `M${run[0]} L${run.join(" ")}` })]));
  const shades = runsOf(isBound).map((run) => h("path.unknown", { d: `M${x(run[0])},0 H${x(run[run.length - 1])} V100 H${x(run[0])} Z` }));
  return h("div.chart", h("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none" }, shades, paths),
    h("div.heading.faint", h("span", `last ${duration(span)}`), shades.length > 0 && h("span.bad", "shaded: unknown"),
      top > 0 && h("span", `peak ${shades.length > 0 ? "at least " : ""}${format(top)}`)));
}
