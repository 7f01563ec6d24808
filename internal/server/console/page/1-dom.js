// Everything on the page is made by h, which never parses markup. So no name and no
// line of output can be anything but text.

const svgTags = new Set(["svg", "path"]);

/** @type {(nested: unknown[]) => unknown[]} */
const leaves = (nested) => nested.flat(Infinity);

/**
 * h makes an element from "tag.class.class", optional attributes, and children.
 * @type {(selector: string, ...children: (Attributes | Child)[]) => Element}
 */
function h(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = svgTags.has(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  const attributes = /** @type {Attributes} */ (children[0]?.constructor === Object ? children.shift() : {});
  for (const [name, value] of Object.entries(attributes)) {
    if (name === "class") classes.push(...leaves([value]).filter(Boolean).map(String));
    else if (value != null) element.setAttribute(name, String(value));
  }
  if (classes.length > 0) element.setAttribute("class", classes.join(" "));
  element.append(...leaves(children).filter((child) => child || child === 0).map((child) => (child instanceof Node ? child : String(child))));
  return element;
}

/** @type {(id: string) => HTMLElement} */
const byID = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/**
 * show changes only what differs, so that tooltips, selections and scrolling last.
 * @type {(id: string, ...children: Child[]) => void}
 */
function show(id, ...children) {
  patchChildren(byID(id), h("div", ...children));
}

/** @type {(old: Element, fresh: Element) => void} */
function patchChildren(old, fresh) {
  const wanted = [...fresh.childNodes];
  while (old.childNodes.length > wanted.length) old.lastChild?.remove();
  [...old.childNodes].forEach((child, i) => patch(child, wanted[i]));
  old.append(...wanted.slice(old.childNodes.length));
}

/** @type {(old: ChildNode, fresh: ChildNode) => void} */
function patch(old, fresh) {
  if (old.isEqualNode(fresh)) return;
  if (old.nodeName !== fresh.nodeName || !(old instanceof Element && fresh instanceof Element)) return old.replaceWith(fresh);
  for (const name of old.getAttributeNames()) if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of fresh.attributes) if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  patchChildren(old, fresh);
}

/**
 * The part of the address after # says what is open.
 * @type {() => URLSearchParams}
 */
const place = () => new URLSearchParams(location.hash.slice(1));

/** @type {(where: Record<string, string>) => string} */
const linkTo = (where) => "#" + new URLSearchParams(where);

/** @type {(where: Record<string, string>, ...children: Child[]) => Element} */
const link = (where, ...children) => h("a", { href: linkTo(where) }, ...children);

/** @type {(title: string, ...notes: Child[]) => Element} */
const heading = (title, ...notes) => h("div.heading", h("h2", title), h("span.faint", ...notes));

/** @type {(tone: string | undefined, ...children: Child[]) => Element} */
const badge = (tone, ...children) => h("span.badge", { class: tone }, ...children);

/** @type {(text: string) => Element} */
const nothing = (text) => h("p.nothing", text);

/** @type {(text: Child) => Child} */
const warning = (text) => text && h("p.warning", text);

/** @type {(value: number, max: number, tone: string) => Element} */
const bar = (value, max, tone) => h("progress", { class: tone, value, max: max || 1 });

/**
 * table aligns a column to the right if its title starts with ">".
 * @type {(titles: string[], rows: Child[][]) => Element}
 */
function table(titles, rows) {
  const align = (/** @type {number} */ i) => ({ class: titles[i].startsWith(">") && "right" });
  return h("div.scroll", h("table",
    h("thead", h("tr", titles.map((title, i) => h("th", align(i), title.replace(">", ""))))),
    h("tbody", rows.map((row) => h("tr", row.map((cell, i) => h("td", align(i), cell)))))));
}

/**
 * unanswered is for a feed that has failed, or has yet to answer.
 * @type {(edition: Edition<unknown>) => Child}
 */
const unanswered = ({ at, error }) => (error ? warning(error) : at == null && nothing("Asking…"));

/**
 * listing says that there is nothing only if the feed has said so.
 * @type {(edition: Edition<unknown>, titles: string[], rows: Child[][], absence: string) => Child}
 */
const listing = (edition, titles, rows, absence) => (rows.length > 0 ? [unanswered(edition), table(titles, rows)] : unanswered(edition) || nothing(absence));

/**
 * typed is a command that can be pasted into a shell.
 * @type {(...words: string[]) => Element}
 */
const typed = (...words) => h("code.typed", ["cellstone", ...words].map(quoted).join(" "));

/**
 * withCode sets off what a message has in backquotes.
 * @type {(message: string) => Child}
 */
const withCode = (message) => message.split(/`(cellstone [^`]*)`/).map((part, i) => (i % 2 ? h("code.typed", part) : part));
