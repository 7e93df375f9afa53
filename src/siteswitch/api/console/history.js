// Past operations, newest first.

import { get } from "./api.js";
import { REFRESH_MS, badge, duration, every, h, moment, notice, refresher } from "./dom.js";
import { cause, details, title } from "./operation.js";

const entry = (operation, open) =>
  h("details", { open, "data-id": operation.operation },
    h("summary",
      h("strong", title(operation)), badge(operation.outcome ?? "running"),
      h("span.quiet", `${moment(operation.started)}, ${cause(operation)}, ${duration(operation.seconds)}`)),
    operation.why && h("p", `Why: ${operation.why}`),
    details(operation),
    h("p.quiet", h("code", operation.operation), " ",
      ["failover", "audit"].includes(operation.type) && !operation.dry_run && operation.outcome !== "refused" &&
        h("a", { href: `#report/${operation.operation}` }, "Open its report")));

export function historyScreen(session) {
  const element = h("section.card");
  const load = refresher(element, async () => {
    const { operations, complete } = await get("/api/operations", { limit: 200 });
    return [[operations, complete], () => {
      const wasOpen = new Map([...element.querySelectorAll("details")].map((each) => [each.dataset.id, each.open]));
      const entries = operations.toReversed().map((each, index) => entry(each, wasOpen.get(each.operation) ?? index === 0));
      return [h("h2", "History"),
        !complete && notice("warn", `${session.site} cannot confirm that it has the writer's records, so later operations may be missing, even a failover.`),
        entries.length ? entries : h("p.quiet", complete ? "No operation has run." : "No operation is known here.")];
    }];
  });
  const isDue = every(REFRESH_MS);
  const update = (status) => load.isIdle() && (isDue() || status?.operation) && load();
  update();
  return { element, update };
}
