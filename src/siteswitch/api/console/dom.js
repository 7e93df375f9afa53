// Builds elements and words figures. Strings only ever become text nodes; the page's policy forbids parsing them as HTML.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else if (value !== false && value != null) element.setAttribute(name, value === true ? "" : value);
  }
  return put(element, children);
}

/** h("p.note", {title: "x"}, "text", child). The attributes may be left out. */
export function h(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes.filter(Boolean));
  return fill(element, children[0]?.constructor === Object ? children.shift() : {}, children);
}

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

const FOCUSABLE = "a, button, summary, [tabindex]";
const identity = (control) => control.closest("[data-id]")?.dataset.id ?? (control.matches(".scroll") ? "" : control.textContent);

/** Replaces the children. The focus passes to the new form of the control that had it, or else to the one in its place. */
export function put(element, ...children) {
  const focused = document.activeElement;
  const place = element !== focused && element.contains(focused) ? [...element.querySelectorAll(FOCUSABLE)].indexOf(focused) : -1;
  const id = place >= 0 && identity(focused);
  element.replaceChildren(...children.flat(Infinity).filter((child) => child != null && child !== false && child !== ""));
  if (place >= 0) {
    const controls = [...element.querySelectorAll(FOCUSABLE)];
    const same = controls.find((control) => control.tagName === focused.tagName && identity(control) === id);
    (same ?? controls[place] ?? controls.at(-1))?.focus({ preventScroll: true });
  }
  return element;
}

const drawn = new WeakMap();

/** Redraws only when `state` has changed, so that polling never takes the focus or a selection away. */
export function redraw(element, state, build) {
  const key = JSON.stringify(state);
  if (drawn.get(element) !== key) put(element, build());
  drawn.set(element, key);
}

export const count = (value) => (value == null ? "unknown" : value.toLocaleString("en"));
export const plural = (value, noun) => `${count(value)} ${noun}${value === 1 ? "" : "s"}`;
export const words = (name) => name.replaceAll("_", " ");
export const capital = (text) => text[0].toUpperCase() + text.slice(1);
export const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
export const badge = (name) => h(`span.badge.${name}`, words(name));
export const field = (label, input) => h("label.field", h("span", label), input);
export const notice = (tone, text) => h(`p.notice.${tone}`, { role: tone === "bad" ? "alert" : null }, text);

export function duration(seconds) {
  if (seconds == null) return "unknown";
  if (seconds < 120) return `${seconds.toFixed(seconds < 10 ? 2 : 0)} s`;
  return seconds < 7200 ? `${(seconds / 60).toFixed(0)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

export const moment = (time) => (time ? `${time.slice(0, 19).replace("T", " ")} UTC` : "unknown");

export const tally = (counts) =>
  Object.entries(counts).filter(([, n]) => n).map(([name, n]) => `${count(n)} ${words(name)}`).join(", ") || "none";

const spelled = (text, pattern) => text.replace(pattern, (c) => `\\u{${c.codePointAt(0).toString(16)}}`);

/** With the characters that reorder or break a line spelled out. */
export const inOrder = (text) => spelled(text, /[\p{Bidi_Control}\u2028\u2029]/gu);

/** With those that cannot be seen, or told from a space, spelled out too. */
export const visible = (text) => spelled(text, /(?![ \t])[\p{Cc}\p{Z}\p{Default_Ignorable_Code_Point}]/gu);

/** A key. Its ends cannot be seen, so a space there is spelled out, and no key reads as another's spelling. */
export const keyName = (key) => h("bdi.key", visible(spelled(key, /^ | $|\t|\\(?=u\{)/g)));

export const table = (headings, rows) =>
  h("div.scroll", { tabindex: 0 }, h("table",
    h("thead", h("tr", headings.map((heading) => h("th", { scope: "col" }, heading)))),
    h("tbody", rows.map((cells) => h("tr", cells.map((cell, index) => h("td", { "data-label": headings[index] }, cell)))))));

export function meter(share, tone = "") {
  const bar = h(`span.${tone}`);
  bar.style.width = `${Math.min(100, share * 100)}%`;
  return h("span.meter", { "aria-hidden": "true" }, bar);
}

const SLOW_MS = 400;

/** Waits for the work. If that is slow, and `isNeeded`, the element says so until it is next filled. */
async function showingDelay(element, work, isNeeded) {
  const show = () => isNeeded() && !element.querySelector(":scope > .loading") && element.prepend(h("p.quiet.loading", "Loading…"));
  const timer = setTimeout(show, SLOW_MS);
  return work.finally(() => clearTimeout(timer));
}

/** Runs `load` and shows its result or its error. Of overlapping calls, only the latest is shown. */
export function loader(element, load) {
  let latest = 0;
  return async (...args) => {
    const mine = ++latest;
    const isLatest = () => mine === latest;
    const content = await showingDelay(element, load(...args, isLatest), () => isLatest() && !element.closest("dialog")).catch((error) => notice("bad", error.message));
    if (mine === latest) put(element, content);
  };
}

/** Like `loader`, for what is loaded again and again. `load` gives the state and the builder that `redraw` takes.
 * A timer must wait until it `isIdle`, or each of its loads could supersede the last, and none would be shown. */
export function refresher(element, load) {
  let [latest, shown] = [0, 0];
  async function refresh(...args) {
    const mine = ++latest;
    const [state, build] = await showingDelay(element, load(...args), () => !drawn.has(element)).catch((error) => [error.message, () => notice("bad", error.message)]);
    if (mine !== latest) return;
    shown = mine;
    redraw(element, state, build);
  }
  return Object.assign(refresh, { isIdle: () => shown === latest });
}

/** An operation can begin and end between two polls of the status, so lists are also loaded at this interval. */
export const REFRESH_MS = 2500;

/** A function that is true at most once in each interval. */
export function every(ms) {
  let last = -Infinity;
  return () => performance.now() - last >= ms && Boolean((last = performance.now()));
}
