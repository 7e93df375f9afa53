// Both sites at a glance, and the buttons that move the writer.

import { cellGrid } from "./cells.js";
import { badge, count, duration, h, notice, plural, put, redraw } from "./dom.js";
import { progress } from "./operation.js";
import { orderButton } from "./orders.js";
import { plot } from "./plot.js";
import { aboutWrites, isCutOff } from "./writes.js";

const SLOW_SECONDS = 5;
const SHOWN = 3; // Of a site's problems, and of its warnings. Each of many shards may have its own.
const WRITES = { down: "not taking writes", partial: "failing some writes" };

const DISARMED = {
  fired: "it fired", declined: "it declined", moved: "the writer moved", seats: "a place was replaced", upgrade: "an upgrade began",
};

const tile = (label, value, detail, tone = "") =>
  h(`div.card.tile.${tone}`, h("span.quiet", label), h("strong", value), h("span.quiet", detail));

const silentPlaces = (session, status) => session.places.filter((place) => !status?.places_answering.includes(place));

function tiles(session, status) {
  const { writer, epoch, at_risk_keys: risk, open_findings: open, conflicts, places_answering: places } = status ?? {};
  const silent = silentPlaces(session, status);
  const bare = status?.unprotected_tables.join(", ");
  const carried = status?.carried_share == null ? "" : `. The journal carries ${Math.floor(100 * status.carried_share)}% of puts`;
  const { tone, text } = writer ? aboutWrites(status) : { tone: "bad" };
  return [
    tile(writer && isCutOff(status) ? "Last known writer" : "Writer", writer ?? "unknown", `epoch ${epoch ?? "unknown"}${text ? `, ${WRITES[status.writes] ?? "out of reach"}` : ""}`, tone ?? "good"),
    tile("A failover now would lose", risk == null ? "unknown" : risk ? `up to ${plural(risk, "key")}` : bare ? "no key" : "nothing",
      bare ? `And all that was written to ${bare}` : risk == null ? "Acknowledged writes may be lost" : `As of this second${carried}`, risk == null || bare ? "warn" : ""),
    tile("Open findings", count(open), conflicts == null ? "conflicts unknown" : plural(conflicts, "conflict"),
      open === 0 && !conflicts ? "" : "warn"),
    tile("Places answering", places ? `${places.length} of ${session.places.length}` : "unknown",
      !places ? "" : silent.length ? `No answer from ${silent.join(", ")}, or still copying the journal` : places.join(", "), silent.length ? "bad" : ""),
  ];
}

function storeRow(site, store, { behind_seconds: seconds, behind_keys: keys }) {
  const tone = seconds == null ? "unknown" : seconds > SLOW_SECONDS ? "warn" : "";
  return h(`div.store.${tone}`, h("span", store), plot(site, store),
    h("span.figures", h("strong", duration(seconds)), h("span.quiet", keys == null ? "" : `${plural(keys, "key")} behind`)));
}

function buttons(session, status, site) {
  if (!session.mayAct || !status) return [];
  const { state } = status.sites[site];
  const silent = silentPlaces(session, status);
  if (state === "writer" || state === "unreachable" || state === "guest") return [];
  if (site === status.writer) return orderButton("alone", site, silent);
  if (state !== "standby") return orderButton("rejoin", site);
  // A switch needs the old writer. A failover strands writes, so it leads only when a switch could not mend them.
  const { tone } = aboutWrites(status);
  if (status.advice ? status.advice.action === "failover" : tone === "bad") return [orderButton("failover", site, silent, "primary"), orderButton("switch", site, [], "plain")];
  return [orderButton("switch", site, [], status.sites[status.writer].state === "unreachable" ? "plain" : "primary"), orderButton("rehearse", site), orderButton("failover", site, silent),
    session.places.length > 2 && !status.armed && orderButton("arm", site)];
}

/** Nothing, unless a failover is armed or has been disarmed unasked. */
function arming(session, { armed, disarmed }) {
  const terms = armed && `after ${duration(armed.after_s)}, losing at most ${plural(armed.lose_at_most, "write")}`;
  return (armed || disarmed) && [
    h("h2", !armed ? "The failover is disarmed" : armed.obstacle ? "The armed failover cannot fire" : "A failover is armed"),
    armed?.obstacle && notice("warn", armed.obstacle),
    armed ? h("p", `To ${armed.to}, ${terms}. Armed by ${armed.who}.`)
      : notice("warn", [`That is because ${DISARMED[disarmed.cause]}. ${disarmed.reason}`,
        disarmed.reason && h("span.fix", `That is what ${disarmed.operation} said as it ended. The rest of this page is current.`)]),
    session.mayAct && h("div.actions", orderButton("disarm"))];
}

function siteCard(session, site) {
  const [head, stores, cells, actions] = [h("div"), h("div.stores"), h("div"), h("div.actions")];
  const element = h("section.card.site", { "aria-label": site }, head, stores, cells, actions);
  function update(status) {
    const { state = "unknown", note, problems = [], warnings = [], fixes = {}, stores: lags = {} } = status?.sites[site] ?? {};
    const rest = [...problems.slice(SHOWN), ...warnings.slice(SHOWN)];
    const withFix = (line) => [line, fixes[line] && h("span.fix", `Fix: ${fixes[line]}`), " "];
    element.dataset.state = state;
    redraw(head, [state, note, problems, warnings], () => [
      h("div.heading", h("h2", site), badge(state)),
      problems.length > 0 ? notice("warn", ["Not ready. ", problems.slice(0, SHOWN).map(withFix)]) : note && h("p.quiet", note),
      problems.length > 0 && state === "guest" && note && h("p", note),
      warnings.slice(0, SHOWN).map((warning) => h("p.quiet", withFix(warning))),
      rest.length > 0 && h("details", { open: Boolean(head.querySelector("details[open]")), "data-id": "rest" },
        h("summary", `${count(rest.length)} more`), rest.map((line) => h("p.quiet", withFix(line))))]);
    put(stores, Object.entries(lags).map(([store, lag]) => storeRow(site, store, lag)));
    const shown = status?.sites[site];
    redraw(cells, [shown?.cells, shown?.nodes, shown?.jobs], () => cellGrid(shown));
    redraw(actions, [state, status?.advice, status?.armed, status?.writer, status?.places_answering, status && aboutWrites(status).title], () => buttons(session, status, site));
  }
  return { element, update };
}

export function overview(session) {
  const [summary, steps, abort] = [h("div.tiles"), h("div"), h("div.actions")];
  const advice = h("section.card.advice", { hidden: true, "aria-label": "What would help" });
  const armed = h("section.card", { hidden: true, "aria-label": "Armed failover" });
  const running = h("section.card.running", { hidden: true, "aria-label": "Running operation" }, steps, abort);
  const [cards, grid, retired] = [new Map(), h("div.sites"), h("div")];
  let sites = [];
  // A guest comes and goes, and may take a seat, while the page is open.
  function show(names) {
    for (const name of names) if (!cards.has(name)) cards.set(name, siteCard(session, name));
    sites = names.map((name) => cards.get(name));
    redraw(grid, names, () => sites.map((site) => site.element));
  }
  show(session.sites);
  function update(status) {
    if (status?.seats) show(Object.keys(status.sites));
    const gone = status?.seats?.retired ?? [];
    redraw(retired, gone, () => gone.length > 0 && h("p.quiet", `Retired: ${gone.join(", ")}.`));
    put(summary, tiles(session, status));
    advice.hidden = !status?.advice;
    redraw(advice, status?.advice, () => status?.advice &&
      [h("h2", "What would help"), h("p", status.advice.why), h("code", `siteswitch ${status.advice.command}`)]);
    armed.hidden = !(status?.armed || status?.disarmed);
    redraw(armed, [status?.armed, status?.disarmed], () => status && arming(session, status));
    running.hidden = !status?.operation;
    put(steps, status?.operation && progress(status.operation));
    const abortable = session.mayAct && status?.operation?.type === "switch";
    redraw(abort, abortable, () => abortable && orderButton("abort"));
    for (const site of sites) site.update(status);
  }
  return { element: [summary, advice, armed, running, grid, retired], update, showsUnknown: true };
}
