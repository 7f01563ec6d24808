// Signing in, polling, and which detail is open.

const pollEvery = 1000, patience = 20e3, staleAfter = 10e3;

const dialog = /** @type {HTMLDialogElement} */ (byID("detail")), tokenField = /** @type {HTMLInputElement} */ (byID("token"));

/**
 * The last edition of each feed, and the path that gave it.
 * @type {{ [Name in keyof Feeds]?: Edition<Feeds[Name]> & { path: string } }}
 */
let latest = {};
let heard = Date.now(); // When the status last changed.
let signedIn = true; // Until the node says otherwise: a fleet may need no token.

// The token stays in this tab, and leaves the address bar at once.
function takeToken() {
  const token = place().get("token");
  if (token == null) return;
  history.replaceState(null, "", location.pathname);
  signIn(token);
}

/** @type {(token: string) => void} */
function signIn(token) {
  sessionStorage.setItem("token", token.trim());
  [signedIn, heard] = [true, Date.now()];
  byID("sign-in").hidden = true;
}

/** @type {(reason: string) => void} */
function signOut(reason) {
  sessionStorage.removeItem("token");
  [signedIn, latest] = [false, {}];
  for (const part of document.querySelectorAll("section, #verdict, #contact")) part.replaceChildren();
  byID("panels").hidden = byID("sign-out").hidden = true;
  byID("sign-in").hidden = false;
  show("refusal", reason);
  showDetail();
}

/**
 * ask returns nothing if the node does not answer.
 * @type {<T>(path: string) => Promise<Edition<T> | undefined>}
 */
async function ask(path) {
  const token = sessionStorage.getItem("token"), isCurrent = () => signedIn && token === sessionStorage.getItem("token");
  try {
    const headers = new Headers(token ? { Authorization: `Bearer ${encodeURI(token)}` } : {});
    const response = await fetch(`${location.pathname}/v1/${path}`, { headers, signal: AbortSignal.timeout(patience) });
    const edition = response.ok ? await response.json() : undefined;
    if (!isCurrent()) return;
    if (response.status === 401) signOut(token == null ? "" : "That token is wrong, has expired, or was revoked.");
    else if (response.status === 403 && path === "fleet") signOut("That token may not look at the fleet. Use one with the role look.");
    else if (response.status === 403) return { at: "", error: "This token's roles do not allow that." };
    return edition;
  } catch {
    // showContact says so, if it lasts.
  }
}

/**
 * follow polls a feed for as long as the page is in view. Each has its own loop, so
 * that a dead directory holds up only what comes from it.
 * @type {<Name extends keyof Feeds>(name: Name, pathNow?: () => string | false) => Promise<never>}
 */
async function follow(name, pathNow = () => name) {
  for (;;) {
    const path = signedIn && !document.hidden && pathNow();
    const edition = path && (await ask(path));
    if (edition && edition.at !== latest[name]?.at && path === pathNow()) {
      if (name === "fleet" && !edition.error) heard = Date.now();
      latest = { ...latest, [name]: { ...edition, path, ...(name === "fleet" && edition.error && { value: latest.fleet?.value }) } };
      try {
        draw(name);
      } catch (error) {
        reportError(error);
      }
    }
    await new Promise((wake) => setTimeout(wake, path ? pollEvery : pollEvery / 10));
  }
}

/** @type {(changed: keyof Feeds) => void} */
function draw(changed) {
  const { value: fleet, error } = latest.fleet ?? {};
  byID("sign-out").hidden = sessionStorage.getItem("token") == null;
  if (error) show("verdict", h("span.lamp.bad"), error);
  if (!fleet) return;
  byID("panels").hidden = false;
  if (changed === "fleet" && !error) for (const part of [showVerdict, showProblems, showFigures, showCells, showStreams, showOrder, showRanges]) part(fleet);
  showInventories(latest.kept ?? {}, fleet);
  showKeepers(latest.kept ?? {}, fleet);
  showJobs(latest.jobs ?? {});
  showTeams(latest.teams ?? {});
  showLoans(latest.loans ?? {});
  showEvents(latest.events ?? {}, fleet.changes ?? []);
  showContact();
  showDetail();
}

// showContact keeps old figures from passing for new ones.
function showContact() {
  const silence = Date.now() - heard, stale = signedIn && silence > staleAfter;
  document.body.classList.toggle("stale", stale);
  show("contact", stale ? badge("bad", `No news for ${duration(silence)}. Try `, otherNodes(latest.fleet?.value))
    : signedIn && h("span.faint", latest.fleet?.at ? `live at ${clock(latest.fleet.at)}` : "Asking…"));
}

/** @type {() => string | false} */
function jobPath() {
  const here = place(), name = here.get("job");
  return name != null && "job?" + new URLSearchParams({ name, task: here.get("task") ?? "" });
}

/** @type {(here: URLSearchParams, fleet: Fleet) => Child} */
function detailOf(here, fleet) {
  const job = here.get("job"), cell = here.get("cell"), code = here.get("problems");
  if (job != null) return jobDetail(job, here.get("task"), latest.job?.path === jobPath() ? latest.job : {});
  if (cell != null) return cellDetail(fleet, cell);
  return code != null && problemDetail(fleet, code);
}

function showDetail() {
  const content = latest.fleet?.value && detailOf(place(), latest.fleet.value);
  show("detail", content && [h("a.close", { href: linkTo({ all: "" }), "aria-label": "Close" }, "×"), h("div.sheet", content)]);
  if (!content) dialog.close();
  else if (!dialog.open) dialog.showModal();
}

function closeDetail() {
  location.hash = linkTo({ all: "" }); // A bare # would scroll to the top.
}

dialog.addEventListener("cancel", closeDetail);
dialog.addEventListener("click", (event) => event.target === event.currentTarget && closeDetail());
byID("sign-out").addEventListener("click", () => signOut(""));
byID("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(tokenField.value);
  tokenField.value = "";
});
addEventListener("hashchange", () => {
  takeToken();
  showDetail();
});

takeToken();
setInterval(showContact, pollEvery);
follow("fleet");
follow("kept");
follow("jobs");
follow("teams");
follow("loans");
follow("events");
follow("job", jobPath);
