// A report's totals, the progress of its repair, and its lines. The controller searches and pages, so size does not matter.

import { get, save } from "./api.js";
import { REFRESH_MS, badge, count, every, field, h, keyName, loader, meter, moment, notice, plural, put, redraw, refresher, table, tally, words } from "./dom.js";
import { orderButton } from "./orders.js";

const PAGE_LINES = 100;
const FINDINGS = {
  lost: "committed, and absent",
  maybe_lost: "absent, outcome unknown",
  stale: "a store has an older copy",
  dangling: "its body, or a file that it lists, is missing",
  resurrected: "a delete had not arrived",
  orphan: "bytes that no row names",
};
const STATES = ["open", "restored", "conflict", "removed", "discarded", "given_up"];

export const silentShards = ({ silent_shards: silent }) =>
  silent.length > 0 && notice("warn", `This is not everything. These shards do not answer: ${silent.join(", ")}.`);

const otherReports = ({ other_reports: others }) =>
  others.length > 0 && notice("warn", ["This is not everything. Open findings or conflicts wait in ",
    others.map((id, index) => [index > 0 && ", ", h("a", { href: `#report/${id}` }, id)]), "."]);

function totals({ operation, type, complete, stores_verified: verified, reason, total, counts, states, summary }) {
  if (!operation) return h("section.card", h("h2", "No report"), h("p.quiet", reason));
  const settled = total - (states.open ?? 0) - (states.conflict ?? 0);
  return h("section.card",
    h("div.heading", h("h2", `${plural(total, "key")} in the report of ${type} `, h("code", operation)),
      badge(complete ? "complete" : "incomplete")),
    !complete && notice("bad", reason),
    h(complete && !verified ? "p.notice.warn" : "p", summary[0]),
    h("ul.summary", summary.slice(1).map((line) => h("li", line))),
    total > 0 && h("h3", "What was found, before any repair"),
    h("div.counts", Object.entries(FINDINGS).map(([name, meaning]) =>
      counts[name] > 0 && h("div", h("strong", count(counts[name])), words(name), h("span.quiet", meaning)))),
    total > 0 && h("dl", h("dt", "Repair"),
      h("dd", `${count(settled)} of ${count(total)} settled: ${tally(states)}`, meter(settled / total, states.given_up ? "warn" : "good"))));
}

function lines(operation) {
  const choice = (names) => h("select", h("option", { value: "" }, "any"), names.map((value) => h("option", { value }, words(value))));
  const [search, finding, state] = [h("input", { type: "search", maxlength: 1024 }), choice(Object.keys(FINDINGS)), choice(STATES)];
  const filter = () => ({ operation, search: search.value, finding: finding.value, state: state.value });
  const [list, saving] = [h("div"), h("div")];
  // The address's entry in the browser's history keeps the filter, so that Back finds it.
  const kept = history.state?.operation === operation ? history.state : { search: "", finding: "", state: "", starts: [null] };
  [search.value, finding.value, state.value] = [kept.search, kept.finding, kept.state];
  let { starts } = kept;
  let following, typing, failed;
  const number = h("span.quiet");
  // They are never `disabled`, which would drop the focus.
  const previous = h("button", { onclick: () => starts.length > 1 && turn(starts.slice(0, -1)) }, "Previous");
  const next = h("button", { onclick: () => following && turn([...starts, following]) }, "Next");

  const load = loader(list, async (isLatest) => {
    let page = { findings: [], next: starts.at(-1) };
    const found = [];
    failed = false;
    do {
      page = await get("/api/report/findings", { ...filter(), partial: true, after: page.next, limit: PAGE_LINES - found.length }).catch((error) => {
        failed ||= isLatest();
        throw error;
      });
      found.push(...page.findings);
    } while (page.next && found.length < PAGE_LINES && isLatest());
    if (!isLatest()) return null;
    following = page.next;
    next.ariaDisabled = !following;
    if (found.length === 0) return [silentShards(page), h("p.quiet", starts.length > 1 ? "No more lines match." : "No lines match.")];
    return [silentShards(page), table(["Key", "Write", "Version", "Finding", "Stores", "State"], found.map((line) => [
      [keyName(line.key), h("span.quiet", ` ${line.kind}`)],
      [line.time ? `${line.action ?? "made"} ${moment(line.time)}` : line.action ?? "unknown", line.actor && [" by ", keyName(line.actor)]], line.version,
      words(line.finding), line.stores.join(", "),
      [badge(line.state), h("span.quiet", ` ${line.note || (line.finding === "resurrected" && line.state === "removed" ? "the delete was applied in time" : "")}`)],
    ]))];
  });

  function go(to) {
    [starts, following] = [to, null];
    history.replaceState({ ...filter(), starts }, "");
    previous.ariaDisabled = starts.length === 1;
    put(number, `Page ${starts.length}`);
    load();
  }

  function turn(to) {
    go(to);
    element.scrollIntoView();
  }

  function oninput() {
    offerExports();
    clearTimeout(typing);
    typing = setTimeout(() => element.isConnected && go([null]), 200);
  }

  const exports = h("span.exports");
  const isFiltered = () => Boolean(search.value || finding.value || state.value);
  const download = loader(saving, (format, matches) => {
    put(saving, notice("", "Exporting…"));
    return save("/api/report/export", { ...(matches && filter()), operation, format, spreadsheet: true }, `${operation}${matches ? "-matches-only" : ""}.${format}`);
  });
  const offerExports = () => redraw(exports, isFiltered(), () => [
    h("button", { onclick: () => download("csv", false) }, "Export CSV"),
    h("button", { onclick: () => download("jsonl", false) }, "Export JSON Lines"),
    isFiltered() && h("button", { onclick: () => download("csv", true) }, "Export only the matches")]);
  const element = h("section.card",
    h("div.filters", { oninput }, field("Search keys and actors", search), field("Finding", finding), field("State", state), exports),
    saving, list, h("div.actions", number, previous, next));
  offerExports();
  go(starts);
  return { element, load, hasFailed: () => failed };
}

export function report(session, named) {
  const [head, body, actions] = [h("div"), h("div"), h("div.actions")];
  const isDue = every(REFRESH_MS);
  let shown, drawn, seen;

  const load = refresher(head, async () => {
    const summary = await get("/api/report", { operation: named });
    if (JSON.stringify(summary) !== drawn || shown?.hasFailed()) shown?.load();
    drawn = JSON.stringify(summary);
    redraw(body, summary.operation, () => summary.operation && (shown = lines(summary.operation)).element);
    return [summary, () => [otherReports(summary), totals(summary)]];
  });

  function update(status) {
    if (!status) return;
    const away = Object.keys(status.sites).filter((site) => site !== status.writer && ["fenced", "unreachable"].includes(status.sites[site].state));
    const back = away.filter((site) => status.sites[site].state === "fenced");
    redraw(actions, [away, back], () => session.mayAct &&
      [back.map((site) => orderButton("rejoin", site)), orderButton("reconcile"), orderButton("audit"), away.map((site) => orderButton("giveUp", site))]);
    const now = JSON.stringify([status.open_findings, status.conflicts, status.operation?.revision]);
    if ((now !== seen || isDue()) && load.isIdle()) {
      seen = now;
      load();
    }
  }
  return { element: [actions, head, body], update };
}
