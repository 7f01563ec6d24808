// The verdict, the problems, and what to do about them.

/**
 * cellsDown names the cells that cannot serve some of the keys that they are home to.
 * @type {(fleet: Fleet) => string[]}
 */
const cellsDown = (fleet) => fleet.cells.filter((c) => c.can_lose < 0 && (c.homes || !fleet.directory)).map((c) => c.name);

/**
 * A node that misses a cell's controller, and has no directory to ask, cannot tell their death from its own isolation.
 * @type {(fleet: Fleet) => boolean}
 */
const mayBeCutOff = (fleet) => !fleet.directory?.quorum && fleet.cells.some((c) => !c.quorum && c.duty !== "failed");

/** @type {(fleet: Fleet) => void} */
function showVerdict(fleet) {
  const tone = cellsDown(fleet).length || fleet.problems?.some((p) => isUrgent(p, fleet)) ? "bad" : fleet.settled && !fleet.problems?.length ? "good" : "warn";
  show("verdict", h("span.lamp", { class: tone }), fleet.verdict);
  show("viewpoint", mayBeCutOff(fleet) && [
    h("b.bad", `This is only what ${fleet.self} can see, and it may be cut off.`), " Before you act, compare it with ", otherNodes(fleet)]);
}

/**
 * otherNodes links to a few nodes that are unlikely to share the fate of the page's own. The links hold no token, because an
 * address may have passed to another machine.
 * @type {(fleet: Fleet | undefined) => Child}
 */
function otherNodes(fleet) {
  const nodes = fleet ? allNodes(fleet) : [], own = nodes.find((n) => `${n.cell}/${n.name}` === fleet?.self);
  const hopeful = nodes.filter((n) => n.addr && (n.state === "live" || (fleet && mayBeCutOff(fleet))));
  const apart = hopeful.filter((n) => n.cell !== own?.cell || n.domain !== own.domain), others = apart.length > 0 ? apart : hopeful.filter((n) => n !== own);
  const nearness = (/** @type {NodeStatus} */ n) => Number(n.cell === own?.cell || n.cell === "directory"); // The directory is in every region.
  const chosen = groups(others, (n) => (fleet?.directory ? n.cell : n.domain)).map(([, [first]]) => first).sort((a, b) => nearness(a) - nearness(b)).slice(0, 4);
  if (chosen.length === 0) return ["another node from ", typed("endpoints")];
  return chosen.map((n, i) => [i > 0 && ", ", h("a", { href: `${location.protocol}//${n.addr}/console` }, n.name)]);
}

// These stop some keys or carts. A cause comes before its effects.
const urgentCodes = ["cell_silent", "policy_holds_back", "went_back", "no_quorum", "waiting_for_peers", "cell_unreachable", "writes_refused", "shard_closed", "uncounted"];

/** @type {(problem: Problem, fleet: Fleet) => boolean} */
const isOfFailedCell = (problem, fleet) => fleet.cells.some((c) => c.name === problem.cell && c.duty === "failed" && !c.homes);

/** @type {(problem: Problem, fleet: Fleet) => boolean} */
const isUrgent = (problem, fleet) => urgentCodes.includes(problem.code) && !isOfFailedCell(problem, fleet);

/**
 * These follow docs/operations/runbook.md.
 * @type {Map<string, (problem: Problem, fleet: Fleet) => Child>}
 */
const advice = new Map([
  ["cell_silent", adviceOnSilence],
  ["cell_unreachable", (p, fleet) => isOfFailedCell(p, fleet) && "It has been failed over. Once it is back, salvage it, and fail back after the peak."],
  ["no_quorum", (p) => p.waits_for && `Bring back ${p.waits_for.join(" or ")}.`],
  ["node_away", (p, fleet) => fleet.cells.some((c) => c.name === (p.cell ?? c.name) && c.can_lose === 0) && "Restart no other node of that cell meanwhile."],
  ["lagging", (_, fleet) => cellsDown(fleet).length === 0 && "Nothing is lost. Find the cause, and do not fail over a home that is serving."],
  ["went_back", () => "Choose a copy, as the manual's page on old disks says."],
  ["shard_closed", () => "New carts go to other cells. Inventories, below, says what each shard needs."],
]);

/** @type {(problem: Problem, fleet: Fleet) => Child} */
function adviceOnSilence({ cell }, fleet) {
  if (!cell || !fleet.cells.some((c) => c.name === cell && c.silent)) return; // Its message says what to try first.
  const order = fleet.policy;
  const region = fleet.cells.find((c) => c.name === cell)?.region;
  const covered = !order?.fenced?.some((f) => !f.failed_back && f.region !== region) && !order?.holds_back?.some((hold) => hold.cell === cell);
  if (order?.state === "active" && covered) return `The standing order will fail ${cell} over, unless it finds a reason not to.`;
  const stranded = fleet.headroom?.some((f) => f.lost === cell && !f.region && f.stranded_spans);
  const stated = stranded ? null : worst((fleet.streams ?? []).filter((s) => s.home === cell).map((s) => s.possible_loss_ms));
  const loss = stated != null && stated >= 0 ? Math.ceil(stated / 1000 + 0.25) * 1000 : null; // The bound wavers by some milliseconds.
  return [`Wait if ${cell} will be back soon, which loses nothing. Otherwise fail it over`,
    loss != null ? [`, which drops at most ${duration(loss)} of writes: `, typed("cell", "failover", cell, `--max-loss=${loss / 1000}s`)] : "."];
}

/**
 * showProblems has one line for each kind, since one dead rack is many problems.
 * @type {(fleet: Fleet) => void}
 */
function showProblems(fleet) {
  const rankOf = (/** @type {Problem} */ p) => (isUrgent(p, fleet) ? urgentCodes.indexOf(p.code) : urgentCodes.length);
  const kinds = [...Map.groupBy((fleet.problems ?? []).toSorted((a, b) => rankOf(a) - rankOf(b)), (p) => p.code)];
  show("problems", kinds.map(([code, [first, ...others]]) => h("div.problem", h("code", { class: isUrgent(first, fleet) ? "bad" : "warn" }, code),
    h("div", withCode(first.message), others.length > 0 && [" ", link({ problems: code }, `and ${others.length} more`)], adviceOn(first, fleet)))));
}

/** @type {(problem: Problem, fleet: Fleet) => Child} */
function adviceOn(problem, fleet) {
  const words = !mayBeCutOff(fleet) && advice.get(problem.code)?.(problem, fleet);
  return words && h("p.advice", words);
}

/** @type {(fleet: Fleet, code: string) => Child} */
function problemDetail(fleet, code) {
  const problems = (fleet.problems ?? []).filter((p) => p.code === code);
  return [heading(code, plural(problems.length, "problem")),
    table(["Problem", "Waits for"], problems.map((p) => [[withCode(p.message), adviceOn(p, fleet)], p.waits_for?.join(", ")]))];
}
