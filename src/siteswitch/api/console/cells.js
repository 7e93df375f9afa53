// A site's cells and their nodes. Colour only repeats the marks, and the words below the grid.

import { count, h, plural } from "./dom.js";

const TONES = { ok: "good", warning: "warn", unknown: "", failing: "bad" };
const MARKS = { ok: "●", warning: "▲", unknown: "?", failing: "✕" };
const NAMED = 12;
const brief = new Intl.NumberFormat("en", { notation: "compact" });

const marks = (nodes) =>
  h("span.nodes", Object.entries(nodes).map(([name, state]) => h(`span.${TONES[state]}`, { title: `${name}: ${state}` }, MARKS[state])));

function tile({ cell, ready, problems, behind_keys: behind, nodes }) {
  const tone = !ready ? "bad" : Object.values(nodes).some((state) => state !== "ok") ? "warn" : "";
  const label = `Cell ${cell}: ${ready ? "ready" : "not ready"}, ${behind == null ? "lag unknown" : `${plural(behind, "key")} behind`}`;
  return h(`li.${tone}`, { "aria-label": label, title: [label, ...problems].join("\n") },
    h("strong", `${cell}${ready ? "" : " ✕"}`), h("span.quiet", behind == null ? "?" : brief.format(behind)), marks(nodes));
}

export function cellGrid({ cells = [], nodes = {}, jobs = {} } = {}) {
  if (cells.length === 0) return [];
  const unwell = Object.entries(Object.assign({}, ...cells.map((cell) => cell.nodes), nodes)).filter(([, state]) => state !== "ok");
  const running = Object.values(jobs);
  return [
    h("p", h("strong", `${cells.filter((cell) => cell.ready).length} of ${plural(cells.length, "cell")} ready`),
      h("span.quiet", " Each shows its number, its keys behind and its nodes.")),
    h("ol.cells", cells.map(tile)),
    h("p.quiet", "Shared nodes ", marks(nodes)),
    unwell.length > 0 && h("p.unwell", unwell.slice(0, NAMED).map(([name, state]) => h(`span.badge.${TONES[state]}`, `${name}: ${state}`)),
      unwell.length > NAMED && h("span.quiet", `and ${count(unwell.length - NAMED)} others`)),
    running.length > 0 && h("p.quiet", `It runs ${running.filter(Boolean).length} of its ${plural(running.length, "job")}.`),
  ];
}
