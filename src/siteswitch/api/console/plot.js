// Each store's lag over the last two minutes. Time when it was unknown is shaded, and never drawn as zero.

import { duration, h, svg } from "./dom.js";

const WINDOW_MS = 120_000;
const FIRST_SPAN_MS = 10_000;
const [WIDTH, HEIGHT] = [240, 40];
let samples = [];

export function record(status) {
  const now = performance.now();
  samples = [...samples.filter(({ at }) => at > now - WINDOW_MS), { at: now, sites: status?.sites }];
}

export function plot(site, store) {
  const now = samples.at(-1).at;
  const spanMs = Math.max(now - samples[0].at, FIRST_SPAN_MS);
  const points = samples.map(({ at, sites }) => ({
    x: WIDTH * (1 - (now - at) / spanMs),
    lag: sites?.[site]?.stores[store]?.behind_seconds ?? null,
  }));
  const most = Math.max(...points.map(({ lag }) => lag ?? 0));
  const top = [1, 2, 5, 10, 30, 60, 300, 1800].find((scale) => scale >= most) ?? most;
  const y = (lag) => HEIGHT - 1 - (lag / top) * (HEIGHT - 3);
  const paths = { area: "", unknown: "", line: "" };
  for (const [index, to] of points.slice(1).entries()) {
    const from = points[index];
    if (from.lag === null || to.lag === null) {
      paths.unknown += `M${from.x} 0H${to.x}V${HEIGHT}H${from.x}Z`;
    } else {
      const segment = `M${from.x} ${y(from.lag)}L${to.x} ${y(to.lag)}`;
      paths.line += segment;
      paths.area += `${segment}V${HEIGHT}H${from.x}Z`;
    }
  }
  const label = `Lag of ${store} in ${site} over the last ${duration(spanMs / 1000)}`;
  return h("div.plot",
    svg("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, preserveAspectRatio: "none", role: "img", "aria-label": label },
      Object.entries(paths).map(([name, d]) => svg("path", { class: name, d }))),
    h("span", { "aria-hidden": "true" }, `0–${duration(top).replace(".00", "")}`));
}
