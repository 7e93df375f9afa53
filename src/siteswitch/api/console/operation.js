// One operation: its steps, their times, and how it ended.

import { badge, capital, count, duration, h, keyName, meter, notice, tally } from "./dom.js";

const BUDGET_SECONDS = 60;
const STALLED_SECONDS = 5;
const PAUSE_STEPS = ["stop the jobs", "hold requests", "fence", "drain the rest", "open the new epoch"];
const LOSSES = ["lost", "maybe_lost", "dangling", "open", "conflict", "given_up"];
const TONES = { done: "good", refused: "warn", aborted: "warn" };

const budgetOf = ({ order }) => Math.min(order.max_pause_s ?? BUDGET_SECONDS, BUDGET_SECONDS);

export function title({ type, order, dry_run }) {
  const subject = order.to ? ` to ${order.to}` : order.site ?? order.place ? ` ${order.site ?? order.place}` : "";
  return [
    capital(type.replace("-", " ")) + subject,
    order.by && ` with ${order.by}`,
    type === "adopt" && Object.keys(order).filter((name) => order[name] === true).map((name) => ` --${name.replaceAll("_", "-")}`),
    order.names?.map((name) => [" ", keyName(name)]),
    type === "arm" && `, after ${duration(order.after_s)}, losing at most ${count(order.lose_at_most)}`,
    order.give_up_on && `, giving up on ${order.give_up_on}`,
    order.keep && [" ", keyName(order.key), `, keeping ${order.keep}`],
    dry_run && " (dry run)",
  ];
}

export const cause = ({ who, fired }) => (fired ? `fired by itself, as armed by ${who}` : `by ${who}`);

/** For each running step, its count and how many of its seconds had passed when that was first seen. */
const advances = new Map();

function outlook(id, { seconds, done, total }) {
  if (advances.get(id)?.done !== done) advances.set(id, { done, at: seconds });
  const { at } = advances.get(id);
  if (!(total > done)) return "";
  if (seconds - at > STALLED_SECONDS) return `, no progress for ${duration(seconds - at)}`;
  return done > 0 ? `, about ${duration((at * (total - done)) / done)} left` : "";
}

function stepRow(step, running, budget, id) {
  const { name, seconds, done, total } = step;
  const left = running ? outlook(id, step) : "";
  const counted = done > 0 || (name === "repair" && !running);
  const amount = counted && total ? `${count(done)} of ${count(total)}${left}` : done ? count(done) : total && running ? `${count(total)} to go${left}` : "";
  return h(running ? "li.now" : "li",
    h("span", capital(name), h("span.quiet", amount && ` ${amount}`, running && step.waiting_for && ` (waiting for ${step.waiting_for})`)),
    meter(budget ? seconds / budget : total ? done / total : Number(!running)),
    h("span.figures", duration(seconds)));
}

export function figures(operation) {
  const { writes_open_seconds: opened, counts, complete, stores_verified: verified, dry_run, steps } = operation;
  const pausing = operation.type === "switch" ? steps.filter(({ name }) => PAUSE_STEPS.includes(name)) : [];
  const paused = operation.write_pause_seconds ?? (pausing.length ? pausing.reduce((sum, step) => sum + step.seconds, 0) : null);
  const budget = budgetOf(operation);
  const counted = Object.keys(counts).length > 0;
  const predicted = dry_run && operation.type === "failover" && operation.outcome === "done";
  const findings = predicted && (!counted || complete === false) ? "unknown"
    : complete === false && tally(counts) === "none" ? "none known"
    : (complete != null || counted) && tally(counts);
  const rows = [
    paused != null && [dry_run ? "Expected write pause" : "Write pause",
      [`${duration(paused)} of ${duration(budget)} allowed`, meter(paused / budget, paused > budget / 2 ? "warn" : "good")]],
    operation.held_seconds > 0 && ["Large writes held", duration(operation.held_seconds)],
    opened != null && ["Writes open after", duration(opened)],
    findings && [dry_run ? "Expected findings" : "Findings", findings],
    complete != null && ["Report", complete ? "complete" : "incomplete"],
    verified != null && !dry_run && ["Stores compared", verified ? "yes" : "not yet"],
    ...operation.hooks.map(({ name, when, succeeded, seconds, detail }) =>
      [`${capital(when)} hook ${name}`, succeeded === null ? "running" : `${duration(seconds)}, ${detail}`]),
  ].filter(Boolean);
  return rows.length > 0 && h("dl", rows.map(([name, value]) => [h("dt", name), h("dd", value)]));
}

const hasLosses = ({ counts }) => LOSSES.some((name) => counts[name] > 0);

export const verdict = (operation) =>
  notice(operation.outcome === "done" && hasLosses(operation) ? "warn" : TONES[operation.outcome] ?? "bad", operation.reason);

export function details(operation) {
  const { steps, outcome, type } = operation;
  const budget = type === "switch" || type === "failover" ? budgetOf(operation) : null;
  return [
    h("ol.steps", steps.map((step, index) => stepRow(step, !outcome && index === steps.length - 1, budget, `${operation.operation} ${index}`))),
    figures(operation),
    outcome && verdict(operation),
  ];
}

export const progress = (operation) => [
  h("div.heading", h("h2", title(operation)), badge(operation.outcome ?? "running")),
  h("p.quiet", `${capital(cause(operation))}, ${duration(operation.seconds)}`, operation.why && `: ${operation.why}`),
  details(operation),
];
