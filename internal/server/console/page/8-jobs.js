// Jobs with their output, teams, loans, and events.

/** @type {Record<string, string>} */
const jobTones = { queued: "warn", running: "accent", succeeded: "good", failed: "bad", stopped: "faint", unknown: "warn" };

/** @type {(state: string) => Element} */
const stateBadge = (state) => badge(jobTones[state], state);

/** @type {(edition: Edition<JobsView>) => void} */
function showJobs(edition) {
  const { total = 0, tasks, silent } = edition.value ?? {}, jobs = edition.value?.jobs ?? [];
  const rows = jobs.map((j) => [
    [h("b", link({ job: j.name }, j.name)), j.team && h("span.faint", ` team ${j.team}`), j.reason && h("div.reason", j.reason),
      j.next_run && h("div.reason", `next run: ${moment(j.next_run)}`)],
    stateBadge(j.state), j.kind, poolOfJob(j), progressOf(j)]);
  show("jobs", heading("Jobs", total > 0 && tasks && `${plural(tasks.running, "task")} running, ${whole(tasks.queued)} queued${tasks.unknown ? `, ${whole(tasks.unknown)} unknown` : ""}`),
    warning(silent && `No answer came from ${silent.join(", ")}, so some jobs may be missing, and the state of the tasks there is unknown.`),
    listing(edition, ["Job", "State", "Kind", "Pool", ">Tasks"], rows, "There are no jobs."),
    total > jobs.length && nothing(`And ${plural(total - jobs.length, "more job")}: see cellstone job list.`));
}

/** @type {(job: JobRow) => Child} */
const poolOfJob = (job) => (job.preemptible ? [job.pool, h("div.reason", `preemptible; gave way ${plural(job.counts.preemptions ?? 0, "time")}`)] : job.pool);

const taskStates = /** @type {const} */ (["queued", "running", "succeeded", "failed", "stopped", "unknown"]);

/** @type {(job: JobRow) => Child} */
function progressOf({ kind, counts }) {
  const health = kind === "service" && h("span", { class: counts.healthy < counts.running && "warn" }, ` (${whole(counts.healthy)} healthy)`);
  return taskStates.filter((state) => counts[state]).map((state, i) =>
    [i > 0 && ", ", h("span.whole", `${whole(counts[state])} ${state}`, state === "running" && health)]);
}

/** @type {(name: string, chosen: string | null, edition: Edition<JobView>) => Child} */
function jobDetail(name, chosen, edition) {
  const { value: job, error } = edition;
  if (!job?.name) return [heading(name), unanswered(edition)];
  const rows = (job.tasks ?? []).map((t) => [
    h("span.whole", link({ job: name, task: String(t.index) }, `task ${t.index}`)), stateBadge(t.state), h("span.whole", t.node),
    t.state !== "unknown" && t.runs, t.exit_code, h("span.reason", t.reason)]);
  return [
    heading(name, stateBadge(job.state)),
    factList([["Kind", job.kind], job.team != null && ["Team", job.team], ["Pool", poolOfJob(job)], ["Home", job.home], ["Submitted", moment(job.submitted)], ["Tasks", progressOf(job)]]),
    h("div", h("p.command", h("code", (job.command ?? []).map(quoted).join(" "))), warning(error || job.reason)),
    h("div.tasks", table(["Task", "State", "Node", ">Runs", ">Exit", "Why"], rows),
      job.count > rows.length && nothing(`And ${plural(job.count - rows.length, "more task")}: see cellstone job status.`)),
    heading(chosen ? `Output of task ${chosen}` : "Output", chosen ? link({ job: name }, "show every task") : "the last lines; cellstone job logs has them all"),
    outputOf(job)];
}

/** @type {(job: JobView) => Element} */
function outputOf({ lines, unread, unasked = 0, restricted }) {
  const line = (/** @type {OutputLine} */ l) => h("div", { class: l.stream === "stderr" && "warn" }, h("span.faint", `${clock(l.time)} [${l.task}] `), l.text);
  const absence = restricted ? "The output is hidden." : unread ? "The output cannot be read now."
    : unasked > 0 ? "The nodes that were asked have no output." : "Nothing has been printed.";
  return h("div",
    h("div.output", h("div", lines?.length ? lines.map(line) : h("span.faint", absence))),
    warning(restricted && "This job may use tables that your token may not, so its command and output are hidden."),
    warning(unread && `No answer from ${unread.join(", ")}, so what was printed there is missing.`),
    unasked > 0 && nothing(`${plural(unasked, "more node")} ran this job. Choose a task to see its own output.`));
}

/** @type {(used: number, limit: number | undefined, format: (n: number) => string) => Element} */
const ofQuota = (used, limit, format) => h("span.whole", limit == null ? format(used) : `${format(used)} of ${format(limit)}`);

/** @type {(edition: Edition<QuotaList>) => void} */
function showTeams(edition) {
  const quotas = edition.value?.quotas ?? [], silent = edition.value?.silent;
  const rows = quotas.map((q) => [h("b", q.team), ofQuota(q.used.cpu, q.cpu, compact), ofQuota(q.used.memory, q.memory, bytes), q.max_priority]);
  show("teams", heading("Teams"), warning(silent && `No answer came from ${silent.join(", ")}, so the tasks there are not counted.`),
    listing(edition, ["Team", ">CPU", ">Memory", ">Max priority"], rows, "No team has a quota or a task."));
}

/** @type {Record<string, string>} */
const loanTones = { lending: "warn", active: "lent", returning: "warn", returned: "faint" };

/** @type {(edition: Edition<Feeds["loans"]>) => void} */
function showLoans(edition) {
  const { value, at = "" } = edition, ended = (/** @type {Loan} */ loan) => loan.state === "returned";
  const loans = [...(value ?? []).filter((loan) => !ended(loan)), ...(value ?? []).filter(ended).slice(-2).reverse()];
  const rows = loans.map((loan) => [
    [h("b", loan.name), h("div.reason", `${loan.from} to ${loan.to}`, loan.waits_for && `; waits for ${loan.waits_for}`)],
    badge(loanTones[loan.state], loan.state), h("span.whole", `${whole(loan.lent)} of ${whole(loan.nodes)}`),
    !ended(loan) && h("span.whole", { title: moment(loan.ends) }, duration(Math.max(Date.parse(loan.ends) - Date.parse(at), 0)))]);
  show("loans", heading("Loans"), listing(edition, ["Loan", "State", ">Nodes", ">Ends in"], rows, "No node is on loan."));
}

// Any other outcome is a refusal, or worse.
const outcomeTones = new Map([["done", "accent"], ["accepted", "accent"], ["started", "warn"], ["promoted", "warn"]]);

/**
 * showEvents merges the fleet's log of what people did with the changes that the console saw.
 * @type {(edition: Edition<EventList>, changes: Change[]) => void}
 */
function showEvents(edition, changes) {
  const done = (edition.value?.events ?? []).map((e) => ({
    at: e.time, tone: outcomeTones.get(e.outcome) ?? "bad",
    text: [h("b", e.action), ` ${e.subject ?? ""} `, h("span.faint", { title: e.detail }, `by ${e.actor}`, e.outcome !== "done" && ` (${e.outcome})`)],
  }));
  const seen = changes.map((c) => ({ ...c, tone: c.bad ? "bad" : "good" }));
  const events = [...done, ...seen].sort((a, b) => Date.parse(b.at) - Date.parse(a.at));
  const lines = events.map((e) => h("li", h("time.faint", { title: moment(e.at) }, clock(e.at)), h("span.lamp", { class: e.tone }), h("span", e.text)));
  show("events", heading("Events"), lines.length > 0 ? [unanswered(edition), h("ol.scroll", lines)] : unanswered(edition) || nothing("Nothing has happened."));
}
