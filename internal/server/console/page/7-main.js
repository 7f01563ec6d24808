// Signing in, polling, and which detail is open.

const pollEvery = 1000, patience = 20e3, staleAfter = 10e3;

const latest = {}; // The last edition of each feed.
let heard = Date.now(); // When the status last changed.
let signedIn = true; // Until the node says otherwise: a fleet may need no token.

// The token stays in this tab, and leaves the address bar at once.
function takeToken() {
  const token = place().get("token");
  if (token == null) return;
  history.replaceState(null, "", location.pathname);
  signIn(token);
}

function signIn(token) {
  sessionStorage.setItem("token", token.trim());
  [signedIn, heard] = [true, Date.now()];
  byID("sign-in").hidden = true;
}

function signOut(refused) {
  sessionStorage.removeItem("token");
  signedIn = false;
  for (const name in latest) delete latest[name];
  for (const part of document.querySelectorAll("section, #verdict, #contact")) part.replaceChildren();
  document.querySelector("main").hidden = true;
  byID("sign-in").hidden = false;
  show("refusal", refused && "That token is wrong, has expired, or was revoked.");
  showDetail();
}

// ask returns nothing if the node does not answer.
async function ask(feed) {
  const token = sessionStorage.getItem("token");
  try {
    const headers = token ? { Authorization: `Bearer ${encodeURI(token)}` } : {};
    const response = await fetch(`${location.pathname}/v1/${feed}`, { headers, signal: AbortSignal.timeout(patience) });
    if (response.status === 401 && token === sessionStorage.getItem("token") && signedIn) signOut(token != null);
    if (response.status === 403) return { at: "", error: "This token's roles do not allow that." };
    if (response.ok && signedIn) return await response.json();
  } catch {
    // showContact says so, if it lasts.
  }
}

// follow polls a feed for as long as the page is in view. Each has its own loop, so
// that a dead directory holds up only what comes from it.
async function follow(feedNow, draw) {
  for (;;) {
    const feed = signedIn && !document.hidden && feedNow();
    const edition = feed && (await ask(feed));
    if (edition && edition.at !== latest[feed]?.at && feed === feedNow()) {
      try {
        draw(edition, feed);
      } catch (error) {
        reportError(error);
      }
    }
    await new Promise((wake) => setTimeout(wake, feed ? pollEvery : pollEvery / 10));
  }
}

function drawFleet(edition) {
  latest.fleet = { ...edition, value: edition.error ? latest.fleet?.value : edition.value };
  if (edition.error) return show("verdict", h("span.lamp.bad"), edition.error);
  heard = Date.now();
  document.querySelector("main").hidden = false;
  for (const draw of [showVerdict, showFigures, showProblems, showCells, showStreams, showRanges]) draw(edition.value);
  showEvents(latest.events, edition.value.changes ?? []);
  showContact();
  showDetail();
}

// showContact keeps old figures from passing for new ones.
function showContact() {
  const silence = Date.now() - heard, stale = signedIn && silence > staleAfter;
  document.body.classList.toggle("stale", stale);
  show("contact", stale ? badge("bad", `No news for ${duration(silence)}. Any node serves this page: `, otherNodes(latest.fleet?.value))
    : latest.fleet && h("span.faint", `live at ${clock(latest.fleet.at)}`));
}

// otherNodes links to a few nodes that were live, one in each cell, or in each domain if there is only one cell. The links
// hold no token, because an address may have passed to another machine.
function otherNodes(fleet) {
  const live = fleet ? allNodes(fleet).filter((n) => n.state === "live" && n.addr !== location.host) : [];
  const apart = groups(live, (n) => (fleet.directory ? n.cell : n.domain)).map(([, [first]]) => first).slice(0, 4);
  if (apart.length === 0) return "see cellstone endpoints.";
  return apart.map((n, i) => [i > 0 && ", ", h("a", { href: `${location.protocol}//${n.addr}/console` }, n.name)]);
}

function jobFeed() {
  const here = place();
  return here.has("job") && "job?" + new URLSearchParams({ name: here.get("job"), task: here.get("task") ?? "" });
}

function detailOf(here, fleet) {
  if (here.has("job")) return jobDetail(here.get("job"), here.get("task"), latest.job?.feed === jobFeed() ? latest.job : undefined);
  if (here.has("cell")) return cellDetail(fleet, here.get("cell"));
  return here.has("problems") && problemDetail(fleet, here.get("problems"));
}

function showDetail() {
  const dialog = byID("detail"), content = latest.fleet?.value && detailOf(place(), latest.fleet.value);
  show("detail", content && [h("a.close", { href: linkTo({ all: "" }), "aria-label": "Close" }, "×"), h("div.sheet", content)]);
  if (!content) dialog.close();
  else if (!dialog.open) dialog.showModal();
}

function closeDetail() {
  location.hash = linkTo({ all: "" }); // A bare # would scroll to the top.
}

byID("detail").addEventListener("cancel", closeDetail);
byID("detail").addEventListener("click", (event) => event.target === event.currentTarget && closeDetail());
byID("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(byID("token").value);
  event.target.reset();
});
addEventListener("hashchange", () => {
  takeToken();
  showDetail();
});

takeToken();
setInterval(showContact, pollEvery);
follow(() => "fleet", drawFleet);
follow(() => "jobs", (edition) => showJobs((latest.jobs = edition)));
follow(() => "teams", (edition) => showTeams((latest.teams = edition)));
follow(() => "loans", (edition) => showLoans((latest.loans = edition)));
follow(() => "events", (edition) => showEvents((latest.events = edition), latest.fleet?.value?.changes ?? []));
follow(jobFeed, (edition, feed) => {
  latest.job = { ...edition, feed };
  showDetail();
});
