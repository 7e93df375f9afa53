// Signs in, polls the status and shows the screen that the address names.

import { get, token } from "./api.js";
import { conflicts } from "./conflicts.js";
import { capital, field, h, notice, pause, put, redraw } from "./dom.js";
import { historyScreen } from "./history.js";
import { overview } from "./overview.js";
import { record } from "./plot.js";
import { report } from "./report.js";
import { aboutWrites, latest } from "./writes.js";

const main = document.querySelector("main");
const contact = document.querySelector("#contact");
const banner = document.querySelector("#outage");
const screens = { overview, report, conflicts, history: historyScreen };
let session, screen, status;

function takeTokenFromLink() {
  if (!location.hash.startsWith("#token=")) return false;
  token.set(new URLSearchParams(location.hash.slice(1).replaceAll("+", "%2B")).get("token"));
  history.replaceState(null, "", "/");
  return true;
}

function signOut() {
  token.forget();
  location.reload();
}

/** The token goes along, but only on a plain click, so that a link that is copied holds no secret. */
function otherConsoles() {
  const onclick = (event) => {
    if (event.ctrlKey || event.metaKey || event.shiftKey) return;
    event.preventDefault();
    location.assign(`${event.currentTarget.href}#${new URLSearchParams({ token: token.get() }).toString().replaceAll("+", "%20")}`);
  };
  return Object.entries(session.consoles).filter(([site]) => site !== session.site).map(([site, urls]) =>
    urls.map((href, index) => h("a", { href, onclick }, `${site}'s console${urls.length > 1 ? ` ${index + 1}` : ""}`)));
}

function askForToken(problem) {
  const input = h("input", { type: "password", required: true, autocomplete: "current-password" });
  const onsubmit = (event) => {
    event.preventDefault();
    token.set(input.value.trim());
    signIn();
  };
  put(main, h("form.card.signin", { onsubmit },
    h("h1", "Sign in"),
    h("p.quiet", "A viewer's token shows everything but conflicts. An operator's can also act."),
    field("Token", input),
    problem && notice("bad", problem),
    h("button.primary", "Sign in")));
  input.focus();
}

async function signIn() {
  try {
    session = await get("/api/session");
  } catch (error) {
    if (error.status === 401) token.forget();
    return askForToken(error.status === 401 ? "That token is not known here." : error.message);
  }
  session.mayAct = session.role === "operator";
  if (!session.mayAct) delete screens.conflicts;
  showWho();
  show();
  poll();
}

const showWho = () => redraw(document.querySelector("#who"), session.consoles, () => [
  h("span.quiet", `${session.who}${session.mayAct ? "" : ", view only"} · seen from ${session.site}`),
  otherConsoles(),
  h("button.plain", { onclick: signOut }, "Sign out")]);

/** Places come, go and trade seats while the page is open, and every screen goes by the status that it is given. */
function followSeats({ sites, seats }) {
  if (!seats) return;
  session.sites = Object.keys(sites).filter((name) => name !== seats.guest);
  session.places = [...session.sites, seats.witness].filter(Boolean);
  if (session.sites.some((site) => !Object.hasOwn(session.consoles, site))) {
    get("/api/session").then(({ consoles }) => Object.assign(session, { consoles }), () => {});
  }
  session.consoles = Object.fromEntries(Object.entries(session.consoles).filter(([site]) => session.sites.includes(site)));
  showWho();
}

function show() {
  const [asked, argument] = location.hash.slice(1).split("/");
  const name = Object.hasOwn(screens, asked) ? asked : "overview";
  put(document.querySelector("nav"), Object.keys(screens).map((each) =>
    h("a", { href: `#${each}`, "aria-current": each === name && "page" }, capital(each))));
  screen = screens[name](session, argument);
  put(main, h("h1.unseen", name), screen.element);
  if (status !== undefined) draw();
}

/** Old figures would pass for current ones. With no status the overview shows each as unknown, and the other screens go.
 * So does a screen that cannot be drawn, until it can. */
function draw() {
  try {
    latest.status = status;
    document.title = "siteswitch";
    const { tone, text, title } = status ? aboutWrites(status) : { title: "No answer" };
    redraw(banner, text, () => text);
    [banner.className, banner.hidden] = [`notice ${tone}`, !text];
    document.title = `${title} · siteswitch`;
    if (status) followSeats(status);
    screen.update?.(status);
    [contact.hidden, main.hidden] = [status !== null, status === null && !screen.showsUnknown];
  } catch (error) {
    console.error(error);
    redraw(contact, error.message, () => `This screen cannot show the current status (${error.message}). Run siteswitch status.`);
    [contact.hidden, main.hidden] = [false, true];
  }
}

async function poll() {
  let heard = new Date();
  for (;;) {
    try {
      status = await get("/api/status", {}, 4000);
      heard = new Date();
    } catch (error) {
      if (error.status === 401) return signOut();
      status = null;
      redraw(contact, [heard, error.status && error.message], () => [
        error.status ? `No status since ${heard.toLocaleTimeString()}. ${error.message} ` : `No answer from this controller since ${heard.toLocaleTimeString()}. `,
        "Run siteswitch status, or open ", otherConsoles()]);
    }
    record(status);
    draw();
    await pause(1000);
  }
}

addEventListener("hashchange", () => (takeTokenFromLink() ? location.reload() : session && show()));
takeTokenFromLink();
if (token.get()) signIn();
else askForToken();
