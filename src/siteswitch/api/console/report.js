// A report's totals, the progress of its repair, and its lines. The controller searches and pages, so size does not matter.

import { get, save } from "./api.js";
import { badge, count, field, h, keyName, loader, meter, notice, plural, put, redraw, table, tally, words } from "./dom.js";
import { orderButton } from "./orders.js";

const PAGE_LINES = 100;
const FINDINGS = {
  lost: "committed, and absent",
  maybe_lost: "absent, outcome unknown",
  stale: "a store has an older copy",
  dangling: "a row without its body",
  resurrected: "a delete had not arrived",
  orphan: "bytes that no row names",
};
const STATES = ["open", "restored", "conflict", "removed", "given_up"];

function totals({ operation, type, complete, reason, total, counts, states }) {
  if (!operation) return h("section.card", h("h2", "No report"), h("p.quiet", reason));
  const settled = total - (states.open ?? 0);
  return h("section.card",
    h("div.heading", h("h2", `${plural(total, "key")} in the report of ${type} `, h("code", operation)),
      badge(complete ? "complete" : "incomplete")),
    !complete && notice("bad", reason),
    h("div.counts", Object.entries(FINDINGS).map(([name, meaning]) =>
      h(counts[name] ? "div" : "div.quiet", h("strong", count(counts[name] ?? 0)), words(name), h("span.quiet", meaning)))),
    total > 0 && h("dl", h("dt", "Repair"),
      h("dd", `${count(settled)} of ${count(total)} settled: ${tally(states)}`, meter(settled / total, "good"))));
}

function lines(operation) {
  const choice = (names) => h("select", h("option", { value: "" }, "any"), names.map((value) => h("option", { value }, words(value))));
  const [search, finding, state] = [h("input", { type: "search", maxlength: 255 }), choice(Object.keys(FINDINGS)), choice(STATES)];
  const filter = () => ({ operation, search: search.value, finding: finding.value, state: state.value });
  const [list, saving] = [h("div"), h("div")];
  let starts = [null];
  let following, typing;
  const number = h("span.quiet");
  const previous = h("button", { onclick: () => go(starts.slice(0, -1)) }, "Previous");
  const next = h("button", { onclick: () => following && go([...starts, following]) }, "Next");

  const load = loader(list, async (isLatest) => {
    let page = { findings: [], next: starts.at(-1) };
    const found = [];
    do {
      page = await get("/api/report/findings", { ...filter(), after: page.next, limit: PAGE_LINES - found.length });
      found.push(...page.findings);
    } while (page.next && found.length < PAGE_LINES && isLatest());
    if (!isLatest()) return null;
    following = page.next;
    next.disabled = !following;
    if (found.length === 0) return h("p.quiet", "No lines match.");
    return table(["Key", "Kind", "Version", "Finding", "Stores", "State"], found.map((line) => [
      keyName(line.key), line.kind, line.version, words(line.finding), line.stores.join(", "),
      [badge(line.state), h("span.quiet", line.note && ` ${line.note}`)],
    ]));
  });

  function go(to) {
    [starts, following] = [to, null];
    previous.disabled = starts.length === 1;
    put(number, `Page ${starts.length}`);
    load();
  }

  function oninput() {
    clearTimeout(typing);
    typing = setTimeout(go, 200, [null]);
  }

  const download = loader(saving, (format) => {
    put(saving, notice("", "Exporting…"));
    return save("/api/report/export", { ...filter(), format }, `${operation}.${format}`);
  });
  const element = h("section.card",
    h("div.filters", { oninput }, field("Search keys", search), field("Finding", finding), field("State", state),
      h("button", { onclick: () => download("csv") }, "Export CSV"),
      h("button", { onclick: () => download("jsonl") }, "Export JSON Lines")),
    saving, list, h("div.actions", number, previous, next));
  go(starts);
  return { element, load };
}

export function report(session, named) {
  const [head, body, actions] = [h("div"), h("div"), h("div.actions")];
  let shown, seen, busy;

  const load = loader(head, async () => {
    busy = true;
    const summary = await get("/api/report", { operation: named }).finally(() => (busy = false));
    shown?.load();
    redraw(body, summary.operation, () => summary.operation && (shown = lines(summary.operation)).element);
    return totals(summary);
  });

  function update(status) {
    if (!status) return;
    const away = session.sites.filter((site) => site !== status.writer && ["fenced", "unreachable"].includes(status.sites[site].state));
    const lost = status.open_findings ? away : [];
    redraw(actions, lost, () => session.mayAct &&
      [lost.map((site) => orderButton("giveUp", site)), orderButton("audit"), orderButton("reconcile")]);
    // Counting a large report is work for the database, so it is done again only when something has changed.
    const now = JSON.stringify([status.open_findings, status.conflicts, status.operation?.revision]);
    if (now !== seen && !busy) {
      seen = now;
      load();
    }
  }
  return { element: [actions, head, body], update };
}
