// Jobs with their output, teams, loans, and events.

const jobTones = { queued: "warn", running: "accent", succeeded: "good", failed: "bad", stopped: "faint", unknown: "warn" };
const stateBadge = (state) => badge(jobTones[state], state);

function showJobs({ value, error }) {
  const { jobs = [], total = 0, tasks, silent } = value ?? {};
  const rows = jobs.map((j) => [
    [h("b", link({ job: j.name }, j.name)), j.team && h("span.faint", ` team ${j.team}`), j.reason && h("div.reason", j.reason),
      j.next_run && h("div.reason", `next run: ${new Date(j.next_run).toLocaleString()}`)],
    stateBadge(j.state), j.kind, poolOfJob(j), progressOf(j)]);
  show("jobs", heading("Jobs", total > 0 && `${plural(tasks.running, "task")} running, ${whole(tasks.queued)} queued${tasks.unknown ? `, ${whole(tasks.unknown)} unknown` : ""}`),
    warning(error), warning(silent && `No answer came from ${silent.join(", ")}, so some jobs may be missing, and the state of the tasks there is unknown.`),
    rows.length > 0 ? table(["Job", "State", "Kind", "Pool", ">Tasks"], rows) : !error && nothing("There are no jobs."),
    total > jobs.length && nothing(`And ${plural(total - jobs.length, "more job")}: see cellstone job list.`));
}

const poolOfJob = (job) => (job.preemptible ? [job.pool, h("div.reason", `preemptible; gave way ${plural(job.counts.preemptions ?? 0, "time")}`)] : job.pool);

const progressOf = (job) =>
  h("span.whole", Object.keys(jobTones).filter((state) => job.counts[state]).map((state) => `${whole(job.counts[state])} ${state}`).join(", "));

function jobDetail(name, chosen, { value: job, error } = {}) {
  if (!job?.name) return [heading(name), error ? warning(error) : nothing("Asking…")];
  const rows = (job.tasks ?? []).map((t) => [
    h("span.whole", link({ job: name, task: t.index }, `task ${t.index}`)), stateBadge(t.state), h("span.whole", t.node),
    t.state !== "unknown" && t.runs, t.exit_code, h("span.reason", t.reason)]);
  return [
    heading(name, stateBadge(job.state)),
    factList([["Kind", job.kind], job.team && ["Team", job.team], ["Pool", poolOfJob(job)], ["Home", job.home], ["Submitted", clock(job.submitted)], ["Tasks", progressOf(job)]]),
    h("div", h("p.command", h("code", (job.command ?? []).map(quoted).join(" "))), warning(error || job.reason)),
    h("div.tasks", table(["Task", "State", "Node", ">Runs", ">Exit", "Why"], rows),
      job.count > rows.length && nothing(`And ${plural(job.count - rows.length, "more task")}: see cellstone job status.`)),
    heading(chosen ? `Output of task ${chosen}` : "Output", chosen ? link({ job: name }, "show every task") : "the last lines; cellstone job logs has them all"),
    outputOf(job)];
}

// quoted is for a POSIX shell, which would take a first word with a = for an assignment.
const quoted = (word, i) => ((i === 0 ? /^[\w./:@-]+$/ : /^[\w./=:@-]+$/).test(word) ? word : `'${word.replaceAll("'", "'\\''")}'`);

function outputOf({ lines, unread, unasked, restricted }) {
  const line = (l) => h("div", { class: l.stream === "stderr" && "warn" }, h("span.faint", `${clock(l.time)} [${l.task}] `), l.text);
  const absence = restricted ? "The output is hidden." : unread ? "The output cannot be read now."
    : unasked > 0 ? "The nodes that were asked have no output." : "Nothing has been printed.";
  return h("div",
    h("div.output", h("div", lines?.length > 0 ? lines.map(line) : h("span.faint", absence))),
    warning(restricted && "This job may use tables that your token may not, so its command and output are hidden."),
    warning(unread && `No answer from ${unread.join(", ")}, so what was printed there is missing.`),
    unasked > 0 && nothing(`${plural(unasked, "more node")} ran this job. Choose a task to see its own output.`));
}

const ofQuota = (used, limit, format) => h("span.whole", limit == null ? format(used) : `${format(used)} of ${format(limit)}`);

function showTeams({ value, error }) {
  const quotas = value?.quotas ?? [], silent = value?.silent;
  const rows = quotas.map((q) => [h("b", q.team), ofQuota(q.used.cpu, q.cpu, compact), ofQuota(q.used.memory, q.memory, bytes), q.max_priority]);
  show("teams", heading("Teams"), warning(error), warning(silent && `No answer came from ${silent.join(", ")}, so the tasks there are not counted.`),
    rows.length > 0 ? h("div.scroll", table(["Team", ">CPU", ">Memory", ">Max priority"], rows)) : !error && nothing("No team has a quota or a task."));
}

const loanTones = { lending: "warn", active: "lent", returning: "warn", returned: "faint" };

function showLoans({ value, error, at }) {
  const ended = (loan) => loan.state === "returned";
  const loans = [...(value ?? []).filter((loan) => !ended(loan)), ...(value ?? []).filter(ended).slice(-2).reverse()];
  const rows = loans.map((loan) => [
    [h("b", loan.name), h("div.reason", `${loan.from} to ${loan.to}`, loan.waits_for && `; waits for ${loan.waits_for}`)],
    badge(loanTones[loan.state], loan.state), h("span.whole", `${whole(loan.lent)} of ${whole(loan.nodes)}`),
    !ended(loan) && h("span.whole", { title: new Date(loan.ends).toLocaleString() }, duration(Math.max(Date.parse(loan.ends) - Date.parse(at), 0)))]);
  show("loans", heading("Loans"), warning(error),
    rows.length > 0 ? table(["Loan", "State", ">Nodes", ">Ends in"], rows) : !error && nothing("No node is on loan."));
}

// showEvents merges the fleet's log of what people did with the changes that the console saw.
function showEvents({ value, error } = {}, changes = []) {
  const done = (value?.events ?? []).map((e) => ({
    at: e.time, tone: e.outcome === "done" ? "accent" : "warn",
    text: [h("b", e.action), ` ${e.subject ?? ""} `, h("span.faint", { title: e.detail }, `by ${e.actor}`, e.outcome !== "done" && ` (${e.outcome})`)],
  }));
  const seen = changes.map((c) => ({ ...c, tone: c.bad ? "bad" : "good" }));
  const events = [...done, ...seen].sort((a, b) => Date.parse(b.at) - Date.parse(a.at));
  const line = (e) => h("li", h("time.faint", { title: new Date(e.at).toLocaleString() }, clock(e.at)), h("span.lamp", { class: e.tone }), h("span", e.text));
  show("events", heading("Events"), warning(error), events.length > 0 ? h("ol.scroll", events.map(line)) : !error && nothing("Nothing has happened."));
}
