// Past operations, newest first.

import { get } from "./api.js";
import { badge, duration, h, loader } from "./dom.js";
import { details, title } from "./operation.js";

const entry = (operation, index) =>
  h("details", { open: index === 0 },
    h("summary",
      h("strong", title(operation)), badge(operation.outcome ?? "running"),
      h("span.quiet", `${operation.started.slice(0, 19).replace("T", " ")} UTC, by ${operation.who}, ${duration(operation.seconds)}`)),
    operation.why && h("p", `Why: ${operation.why}`),
    details(operation),
    h("p.quiet", h("code", operation.operation), " ",
      ["failover", "audit"].includes(operation.type) && !operation.dry_run &&
        h("a", { href: `#report/${operation.operation}` }, "Open its report")));

export function historyScreen() {
  const element = h("section.card");
  const load = loader(element, async () => {
    const { operations } = await get("/api/operations", { limit: 200 });
    return [h("h2", "History"), operations.length ? operations.reverse().map(entry) : h("p.quiet", "No operation has run.")];
  });
  let running = null;
  load();
  function update(status) {
    const now = status?.operation?.operation ?? null;
    if (status && now !== running) load();
    running = now;
  }
  return { element, update };
}
