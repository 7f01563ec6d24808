// The lag of every stream, and what a failover would lose. A row is a home, and a column a standby.

// Beyond this many cells, a lag is a coloured square with its figure in a tooltip.
const roomyCells = 6;

/** @type {Record<string, [tone: string, words: string]>} */
const roomWords = { yes: ["good", "fits"], unproven: ["faint", "unproven"], no: ["bad", "no room"] };

/** @type {(fleet: Fleet) => void} */
function showStreams(fleet) {
  const title = heading("Lag, and what a failover would lose now", fleet.streams && "from each home to its standbys");
  if (!fleet.streams) return show("streams", title, nothing("No cell has a standby, so there is nothing to fail over to."));
  const names = fleet.cells.map((c) => c.name).sort(byName), homes = Map.groupBy(fleet.streams, (s) => s.home);
  const forecasts = new Map((fleet.headroom ?? []).filter((f) => !f.region).map((f) => [f.lost, f]));
  show("streams", title, h("div.scroll", h("table.matrix", { class: names.length > roomyCells && "dense" },
    h("thead", h("tr", h("th", "Home"), names.map((name) => h("th.standby", h("span", name))),
      h("th.right", "Worst lag"), h("th.right", "Could lose"), h("th.right", "Its load"))),
    h("tbody", names.map((name) => homeRow(name, names, homes.get(name) ?? [], forecasts.get(name), failoversOf(fleet, name)))))),
    h("p.footnote", "The loss is a bound, from the last write that the standby has until the home's lease ends. So it stops growing once a silent home has lost its lease, although the lag goes on."));
}

/**
 * failoversOf returns nothing unless a cell is failed over now.
 * @type {(fleet: Fleet, name: string) => FailoverRecord[] | false}
 */
const failoversOf = (fleet, name) =>
  fleet.cells.some((c) => c.name === name && c.duty === "failed") && (fleet.failovers ?? []).filter((f) => f.cell === name);

/** @type {(home: string, names: string[], streams: StreamStatus[], forecast: Forecast | undefined, failovers: FailoverRecord[] | false) => Element} */
function homeRow(home, names, streams, forecast, failovers) {
  const [tone, words] = roomWords[forecast?.room ?? ""] ?? [];
  return h("tr", { "data-home": home }, h("td", link({ cell: home }, home)),
    names.map((name) => h("td.standby", lagSquare(streams.find((s) => s.standby === name)))),
    h("td.right", streams.length > 0 && duration(worst(streams.map((s) => s.lag_ms)))),
    h("td.right.loss", lossOf(streams, forecast?.stranded_spans, failovers)),
    h("td.right", { class: tone, title: forecast?.why }, words));
}

/**
 * A healthy loss is some seconds, for the lease, so its colour is that of the lag.
 * @type {(streams: StreamStatus[], stranded: number | undefined, failovers: FailoverRecord[] | false) => Child}
 */
function lossOf(streams, stranded, failovers) {
  if (stranded) return h("b.bad", plural(stranded, "whole span"));
  if (streams.length === 0 && failovers) {
    return h("span.warn", "failed over", failovers.length > 0 && `; possible loss ${duration(worst(failovers.map((f) => f.possible_loss_ms)))}`);
  }
  if (streams.length === 0) return h("span.faint", "nothing");
  const loss = worst(streams.map((s) => s.possible_loss_ms)), tone = lagTone(worst(streams.map((s) => s.lag_ms)));
  return [h("b", { class: tone !== "good" && tone }, duration(loss)), loss != null && h("span.faint", " of writes")];
}

/** @type {(s: StreamStatus | undefined) => Element} */
function lagSquare(s) {
  if (!s) return h("span.lag");
  const title = [`${s.home} to ${s.standby}: ${plural(s.spans, "span")}, ${s.state}`, `Lag: ${duration(s.lag_ms)}`,
    s.cut_off && `A failover keeps every write up to ${clock(s.cut_off)}`].filter(Boolean).join("\n");
  return h("span.lag", { class: s.state === "broken" || s.state === "stalled" ? "bad" : lagTone(s.lag_ms), title }, h("span", duration(s.lag_ms)));
}
