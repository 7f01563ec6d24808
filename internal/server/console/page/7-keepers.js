// Inventories, keepers, and the standing order.

/** @type {(edition: Edition<KeptView>, fleet: Fleet) => void} */
function showInventories(edition, fleet) {
  const rows = (edition.value?.inventories ?? []).map((i) => [
    h("b", i.name), mayBeCutOff(fleet) ? badge("warn", "unknown from here") : shardsOf(i),
    i.wait_remote ? [badge("good", "durable"), !mayBeCutOff(fleet) && coverOf(i.cover, "orders")]
      : i.no_standby ? badge("faint", "in one cell only") : [badge("faint", "not durable"), h("div.reason", "a failover may drop the last ones")]]);
  show("inventories", heading("Inventories"), listing(edition, ["Inventory", "Shards", "Orders"], rows, "There is no inventory."));
}

/** @type {(inventory: InventoryRow) => Child} */
function shardsOf({ name, shards, cover, closed = [] }) {
  if (!cover.lost_homes && closed.length === 0) return [badge("good", "all open"), h("span.faint", ` ${shards} in each cell`)];
  return [
    cover.lost_homes && h("div", badge("bad", `out of reach in ${cover.lost_homes.join(", ")}`), h("div.reason", "Their carts and stock wait for that cell, or its failover.")),
    groups(closed, (s) => `${cellOfShard(s)} ${s.state} ${s.dropped_in} ${s.home}`).map(([, alike]) =>
      h("div", badge("bad", `${alike.map((s) => s.shard).join(", ")}: ${alike[0].state.replace("_", " ")}`), h("div.reason", remedyFor(name, alike[0]))))];
}

/**
 * A shard keeps the name of its first cell, wherever it lives.
 * @type {(shard: ShardStatus) => string}
 */
const cellOfShard = ({ shard }) => shard.split("/")[0];

/**
 * remedyFor follows docs/operations/inventories.md.
 * @type {(inventory: string, shard: ShardStatus) => Child}
 */
function remedyFor(inventory, shard) {
  const { state, reason, dropped_in, home } = shard;
  if (state === "unknown") return `It has been failed over, and does not answer in ${home}.`;
  if (state === "needs_repair" || state === "in_repair") return ["Unless a repair or a restore is running: ", typed("inventory", "check", inventory, "--repair")];
  if (state === "closed" && dropped_in) {
    return [`It needs its last carts from ${dropped_in}. If they cannot be had, give them up: `, typed("inventory", "reopen", inventory, cellOfShard(shard), "--accept-loss")];
  }
  return withCode(reason ?? "");
}

/**
 * coverOf says whether the writes that wait for a second cell can be acknowledged.
 * @type {(cover: Cover, writes: string) => Child}
 */
function coverOf({ both, one, neither, homeless }, writes) {
  const some = (/** @type {number} */ n) => `${whole(n)} of ${plural(both + one + neither + homeless, "span")}`;
  return [
    homeless > 0 && h("div.bad", `${writes} stop in ${some(homeless)}: no home`),
    neither > 0 && h("div.bad", `${writes} stop in ${some(neither)}: neither a standby nor a keeper confirms them`),
    one > 0 && h("div.warn", `${writes} go on, but depend on one other cell, in ${some(one)}`),
    both > 0 && one + neither + homeless === 0 && h("div.reason", "every span has a standby and a keeper")];
}

/** @type {(edition: Edition<KeptView>, fleet: Fleet) => void} */
function showKeepers(edition, fleet) {
  if (!fleet.directory) return show("keepers");
  const keeps = new Map(Object.entries(edition.value?.keeps ?? {})), tables = edition.value?.tables ?? [], total = edition.value?.total ?? 0;
  const rows = fleet.cells.filter((c) => keeps.has(c.name))
    .sort((a, b) => Number(b.silent ?? false) - Number(a.silent ?? false) || (b.log_fill_percent ?? 0) - (a.log_fill_percent ?? 0) || byName(a.name, b.name))
    .map((c) => [h("span.whole", link({ cell: c.name }, c.name)), whole(keeps.get(c.name) ?? 0), c.silent ? badge("bad", "no answer") : fleet.directory?.quorum ? fillOf(c) : "unknown"]);
  show("keepers", heading("Keepers", "they log the writes that wait"),
    listing(edition, ["Cell", ">Spans kept", ">Fullest log"], rows, "No span has a keeper."),
    tables.length > 0 && table(["Table", "Its writes that wait"], tables.map((t) => [h("b", t.name), mayBeCutOff(fleet) ? badge("warn", "unknown from here") : coverOf(t.cover, "they")])),
    total > tables.length && nothing(`And ${plural(total - tables.length, "more table")}: see cellstone table list.`));
}

/** @type {(cell: CellStatus) => Child} */
function fillOf({ log_fill_percent: fill = 0, largest_log_bytes: largest = 0 }) {
  return h("span.whole", { title: `The largest takes ${bytes(largest)}` }, bar(fill, 100, fill >= 90 ? "bad" : fill >= 50 ? "warn" : "accent"), `${fill}%`);
}

/** @type {(fleet: Fleet) => void} */
function showOrder({ directory, policy, standing_words: words = [] }) {
  const standing = groups(words.filter((w) => w.stands), (w) => w.until).map(([until, alike]) =>
    h("p.faint", `Standing word, until ${moment(until)}: no disk is restored in ${alike.map((w) => w.cell).join(", ")}.`));
  if (!directory) return show("order", standing.length > 0 && [heading("Standing word"), standing]);
  const state = !directory.quorum ? "unknown" : policy?.state ?? "off";
  show("order", heading("Standing order", badge(state === "active" ? "good" : state === "off" ? "faint" : "warn", state === "off" ? "none" : state)),
    state === "unknown" ? h("p", "The directory does not answer, and no cell can be failed over without it.")
      : state === "off" || !policy ? h("p", "Only an operator fails a cell over. To give an order, see ", typed("cell", "policy", "--help")) : termsOf(policy),
    standing);
}

/** @type {(order: Policy) => Child} */
function termsOf(order) {
  const limit = order.state === "active" && order.fenced?.find((f) => !f.failed_back);
  return [
    order.state !== "active" && h("p.warn", "It will not act. Give it again with ", typed("cell", "policy")),
    h("p", "Fail over a cell that is silent for ", h("b", duration(order.failover_after_ms ?? 0)), ", if at most ", h("b", duration(order.max_loss_ms ?? 0)),
      " of writes could be lost. ", h("span.faint", `Given by ${order.given_by}, until ${moment(order.expires ?? "")}.`)),
    order.holds_back?.map((hold) => h("p.bad", `It does not fail ${hold.cell} over: `, withCode(hold.reason))),
    order.fenced?.map((f) => h("p", `It began to fail ${f.cell} over at ${clock(f.time)}, with a possible loss of ${duration(f.possible_loss_ms)}.`)),
    limit && h("p.warn", `Until ${limit.cell} is failed back or the order is given again, it covers only region ${limit.region}.`)];
}
