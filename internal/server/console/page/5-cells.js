// Cells by region with their nodes by domain, and the hottest ranges.

// These problems name a node that may be live, and yet cannot do all its work.
const nodeTroubles = new Map([["disk_full", "disk nearly full"], ["node_stuck", "stuck"], ["node_restarting", "keeps restarting"], ["certificate_expired", "certificate expired"]]);

/**
 * allNodes gives each node its troubles.
 * @type {(fleet: Fleet) => ShownNode[]}
 */
function allNodes(fleet) {
  const problems = Map.groupBy((fleet.problems ?? []).filter((p) => nodeTroubles.has(p.code)), (p) => p.waits_for?.[0]);
  const troublesOf = (/** @type {NodeStatus} */ n) => [...(n.sick ? [`sick (${n.sick})`] : []),
    ...(problems.get(n.name) ?? []).filter((p) => !p.cell || p.cell === n.cell).map((p) => nodeTroubles.get(p.code) ?? p.code)];
  return [...(fleet.nodes ?? []), ...(fleet.directory?.nodes ?? [])].map((n) => ({ ...n, troubles: troublesOf(n) }));
}

/** @type {(n: ShownNode) => string} */
const conditionOf = (n) => [n.state, ...n.troubles, ...(n.draining ? ["draining"] : [])].join(", ");

/** @type {(n: ShownNode) => boolean} */
const isUnwell = (n) => n.state === "live" && n.troubles.length > 0;

// Beyond this many nodes, they are drawn small and domains lose their captions.
const roomyNodes = 120;

/** @type {(fleet: Fleet) => void} */
function showCells(fleet) {
  const nodes = Map.groupBy(allNodes(fleet), (n) => n.cell), cutOff = mayBeCutOff(fleet);
  const regions = groups(fleet.cells, (c) => c.region).map(([region, cells]) => h("div.region",
    h("div.heading", h("h3", region), h("span.faint", plural(cells.length, "cell"))),
    cells.sort((a, b) => byName(a.name, b.name)).map((c) => cellCard(c, nodes.get(c.name) ?? [], cutOff))));
  /** @type {(kind: string, name: string) => Element} */
  const key = (kind, name) => h("span.key", h("i.node", { class: kind }), name);
  show("cells",
    heading("Cells", key("checkout", "checkout"), key("batch", "batch"), key("lent", "on loan"), key("unwell", "sick or full"), key("suspect", "suspect"), key("dead", "dead")),
    h("div.regions", { class: allNodes(fleet).length > roomyNodes && "dense" }, regions),
    fleet.directory && h("a.directory", { href: linkTo({ cell: "directory" }) },
      h("b", "directory"), h("span.nodes", (nodes.get("directory") ?? []).map(nodeSquare)),
      margin({ ...fleet.directory, silent: !fleet.directory.quorum }, cutOff)));
}

/** @type {(cell: CellStatus, nodes: ShownNode[], cutOff: boolean) => Element} */
function cellCard(cell, nodes, cutOff) {
  const domains = groups(nodes, (n) => n.domain).map(([domain, members]) =>
    h("div.domain", { title: domain, class: members.every((n) => n.state !== "live") && "dark" },
      h("span.nodes", members.sort(byKind).map(nodeSquare)), h("span.caption", domain)));
  return h("a.cell", { href: linkTo({ cell: cell.name }), class: cell.can_lose < 0 && "down", "data-cell": cell.name },
    h("div.summary", h("b", cell.name), h("span.load", loadOf(cell)), margin(cell, cutOff)),
    h("div.domains", domains));
}

/**
 * byKind puts storage first, then the lent, and then batch.
 * @type {(n: NodeStatus) => number}
 */
const rank = (n) => (n.loan ? 1 : n.pool === "checkout" ? 0 : 2);

/** @type {(a: NodeStatus, b: NodeStatus) => number} */
const byKind = (a, b) => rank(a) - rank(b);

/** @type {(n: ShownNode) => Element} */
function nodeSquare(n) {
  const kind = n.state !== "live" ? n.state : isUnwell(n) ? "unwell" : n.loan ? "lent" : n.pool;
  const title = `${n.name} in ${n.domain}: ${conditionOf(n)}\n${poolOf(n)}, leads ${n.leaders} of ${plural(n.replicas, "replica")}`;
  return h("i.node", { class: kind, title, "data-node": n.name });
}

/** @type {(n: NodeStatus) => string} */
const poolOf = (n) => (n.loan ? `${n.pool} (loan ${n.loan})` : n.pool);

/** @type {(cell: CellStatus) => Child} */
function loadOf({ load, duty }) {
  if (duty && duty !== "active") return h("span.warn", duty);
  if (!load) return "";
  const rate = `${compact(load.answered_per_s)}/s`;
  if (load.refusing) return h("span.bad", `${rate}, refusing ${compact(load.refused_per_s)}/s`);
  return load.p99_ms ? `${rate} · p99 ${duration(load.p99_ms)}` : rate;
}

/**
 * margin says how many more nodes can fail, in the worst case.
 * @type {(cell: Pick<CellStatus, "silent" | "quorum" | "can_lose">, cutOff: boolean) => Element}
 */
function margin({ silent, quorum, can_lose }, cutOff) {
  if (silent) return badge("bad", "no answer");
  if (can_lose < 0) return badge("bad", cutOff ? "no majority in sight" : "majority lost");
  if (!quorum) return badge("warn", "no controller");
  return can_lose === 0 ? badge("warn", "can lose no more") : badge("good", `can lose ${can_lose} more`);
}

/** @type {Record<string, string>} */
const nodeTones = { live: "good", suspect: "warn", dead: "bad" };

/** @type {(fleet: Fleet, name: string) => Child} */
function cellDetail(fleet, name) {
  const cell = fleet.cells.find((c) => c.name === name), nodes = allNodes(fleet).filter((n) => n.cell === name);
  /** @type {Fact[] | undefined} */
  const facts = cell && [
    ["Region", cell.region], ["Ranges", cell.silent ? "unknown" : whole(cell.ranges)],
    cell.duty != null && ["Spans", `home to ${cell.homes ?? 0}, standby for ${cell.standbys ?? 0}`],
    cell.load && ["Load", loadOf(cell)],
    cell.load && ["Busiest node", `${Math.round(100 * cell.load.busy)}%`],
    cell.load && ["Free", bytes(cell.load.free_bytes)]];
  const rows = nodes.sort((a, b) => Number(a.state === "live") - Number(b.state === "live") || byName(a.domain, b.domain)).map((n) => [
    h("b", n.name), n.domain, poolOf(n), badge(isUnwell(n) ? "warn" : nodeTones[n.state], conditionOf(n)),
    n.replicas, n.leaders, bytes(n.bytes), h("code", n.addr)]);
  return [heading(name, cell && margin(cell, mayBeCutOff(fleet))), facts && factList(facts),
    table(["Node", "Domain", "Pool", "State", ">Replicas", ">Leads", ">Size", "Address"], rows)];
}

/** @type {(facts: Fact[]) => Element} */
const factList = (facts) => h("dl", facts.map((fact) => fact && h("div", h("dt", fact[0]), h("dd", fact[1]))));

/**
 * showRanges has as many rows as fit beside the streams. Each cell names only its five hottest.
 * @type {(fleet: Fleet) => void}
 */
function showRanges(fleet) {
  const hot = fleet.cells.flatMap((c) => (c.load?.hot_ranges ?? []).map((range) => ({ ...range, cell: c.name })))
    .sort((a, b) => b.requests_per_s - a.requests_per_s).slice(0, Math.max(5, Math.floor(0.6 * fleet.cells.length)));
  const rows = hot.map((r) => [
    h("span.whole", link({ cell: r.cell }, r.cell), ` #${r.id}`), r.table, h("span.whole", r.leader),
    bar(r.requests_per_s, hot[0].requests_per_s, "accent"), whole(r.requests_per_s)]);
  show("ranges", heading("Hot ranges"),
    hot.length > 0 ? table(["Range", "Table", "Leader", "", ">Requests/s"], rows) : nothing(`No range${fleet.cells.every((c) => c.load) ? "" : " that reports"} has been busy in the last few seconds.`));
}
