// Stranded writes whose key has changed since: both sides, and the choice between them.

import { get, order, save } from "./api.js";
import { changedWords, diff } from "./diff.js";
import { REFRESH_MS, count, every, field, h, inOrder, keyName, loader, moment, notice, pause, plural, put, refresher, visible } from "./dom.js";
import { verdict } from "./operation.js";
import { silentShards } from "./report.js";
import { latest } from "./writes.js";

const CONTEXT_LINES = 3;
const DRY_RUN_MS = 4000;
const MAX_ROWS = 2000;
const MAX_MARKED_CHARACTERS = 200_000;

const describe = (side, absence = "Deleted") => h("div.quiet", side && !side.deleted ? `${plural(side.size, "byte")}, SHA-256 ${side.sha256.slice(0, 16)}…` : absence);

function comparison({ current, stranded }) {
  if (stranded.text == null || (current && current.text == null)) return [];
  const rows = diff(current?.text ?? "", stranded.text);
  const nearChange = (index) => rows.slice(Math.max(0, index - CONTEXT_LINES), index + CONTEXT_LINES + 1).some((row) => !row.same);
  let unmarked = MAX_MARKED_CHARACTERS;
  function pair({ left, right, same }) {
    if (same) return [h("div", inOrder(left)), h("div", inOrder(right))];
    const both = left !== undefined && right !== undefined && (unmarked -= left.length + right.length) >= 0;
    const sides = both ? changedWords(left, right).map((pieces) => pieces.map(([text, changed]) => (changed ? h("mark", visible(text)) : visible(text))))
      : [left, right].map((line) => line && visible(line));
    return sides.map((content, index) => h(content === undefined ? "div.absent" : ["del", "ins"][index], content));
  }
  const shown = [];
  for (let index = 0; index < rows.length; index++) {
    if (shown.length >= MAX_ROWS) return [shown, h("div.fold", `${count(rows.length - index)} more lines are not shown`)];
    if (nearChange(index)) shown.push(pair(rows[index]));
    else if (index === 0 || nearChange(index - 1)) shown.push(h("div.fold", "unchanged lines"));
  }
  return shown;
}

/** The keys that each side lists, if they differ. */
function linkComparison({ current, stranded }) {
  const [left, right] = [current, stranded].map((side) => (side?.links ?? []).map(({ kind, key }) => `${kind} ${key}`));
  if (JSON.stringify(left) === JSON.stringify(right)) return [];
  const column = (links, others, tag) =>
    h("div", links.length ? links.map((link) => h("div", h(others.includes(link) ? "span" : tag, keyName(link)))) : "None");
  return [h("div.fold", "The files that they list differ"), column(left, right, "del"), column(right, left, "ins")];
}

/** The rows' own data beside their bodies, if it differs. */
function dataComparison({ current, stranded }) {
  const [left, right] = [current, stranded].map((side) => side?.data ?? "");
  return left === right ? [] : [h("div.fold", "Their data differs"), h("del", visible(left)), h("ins", visible(right))];
}

/** Only the writer knows every reason, so it is asked by a dry run. If that is slow, the choice is offered. */
async function refusalToKeep(which, { current_version: expected }) {
  const asking = order("resolve", { ...which, keep: "stranded", expect_version: expected, dry_run: true }).catch(() => null);
  const rehearsal = await Promise.race([asking, pause(DRY_RUN_MS)]);
  return rehearsal?.outcome === "refused" && rehearsal.reason;
}

export function conflicts(session) {
  const [list, detail] = [h("section.card.choices", { "aria-label": "Conflicts" }), h("div")];
  const isDue = every(REFRESH_MS);
  let [after, chosen] = [null, null];

  const show = loader(detail, async (which, reason) => {
    // Until this one has loaded, the buttons of the one before must not be there to press.
    put(detail, notice("", "Loading…"));
    const conflict = await get("/api/conflict", which, 120_000);
    const [why, outcome] = [h("input", { maxlength: 1000, value: reason }), h("div", { role: "status", tabindex: -1 })];
    const isNew = conflict.current_version === "0-0";
    const isDeleted = !conflict.current && !isNew;
    const [choices, saving] = [h("fieldset.actions"), h("div")];
    const refusal = !isDeleted && await refusalToKeep(which, conflict);
    const keep = loader(outcome, async (side) => {
      outcome.focus({ preventScroll: true });
      choices.disabled = true;
      const given = { ...which, keep: side, expect_version: conflict.current_version, why: why.value };
      const operation = await order("resolve", given).finally(() => (choices.disabled = false));
      choices.hidden = operation.outcome === "done";
      load();
      return [verdict(operation), !choices.hidden && h("button", { onclick: () => show(which, why.value) }, "Compare again")];
    });
    const download = loader(saving, () => save("/api/conflict/stranded", which, `stranded-${which.version}-${which.key}`));
    put(choices,
      h("button.plain", { onclick: () => download(), disabled: conflict.stranded.deleted }, "Download stranded"),
      h("button", { onclick: () => keep("current") }, "Keep current"),
      h("button", { onclick: () => keep("stranded"), disabled: isDeleted || Boolean(refusal) }, "Keep stranded"));
    const trails = latest.status?.writer !== session.site;
    return h("section.card",
      h("h2", `${which.kind} `, keyName(which.key)),
      trails && notice("warn", `This is ${session.site}'s copy, which may trail the writer's. A choice is refused if the writer has a later one.`),
      conflict.stranded.deleted && notice("warn", `The stranded write is a delete, and ${conflict.current ? "keeping it deletes the key" : "the key does not exist now"}.`),
      isDeleted && !conflict.stranded.deleted && notice("warn", "This key was deleted since, and a delete is never undone. You can download the stranded copy."),
      refusal && notice("warn", ["The stranded write cannot be kept now. ", refusal]),
      h("div.diff", h("h3", `${trails ? `At ${session.site}` : "Current"} (${conflict.current_version})`), h("h3", `Stranded (${which.version})`),
        describe(conflict.current, isNew ? "Does not exist" : "Deleted"), describe(conflict.stranded), comparison(conflict), linkComparison(conflict), dataComparison(conflict)),
      field("Why (for the history)", why), choices, saving, outcome);
  });

  function choice({ kind, key, version, time, actor }) {
    const id = JSON.stringify([kind, key, version]);
    const onclick = async ({ currentTarget }) => {
      chosen = id;
      for (const button of list.querySelectorAll("[aria-pressed]")) button.ariaPressed = button === currentTarget;
      await show({ kind, key, version }, "");
      detail.scrollIntoView({ block: "nearest" });
    };
    return h("button", { onclick, "data-id": id, "aria-pressed": String(id === chosen) }, keyName(key), h("span.quiet", `${kind}, ${time ? moment(time) : version}`, actor && [", by ", keyName(actor)]));
  }

  function turnTo(cursor) {
    after = cursor;
    load();
  }

  const load = refresher(list, async () => {
    const page = await get("/api/conflicts", { after, limit: 50, partial: true });
    return [[after, page], () => [
      h("h2", "Conflicts"),
      silentShards(page),
      h("p.quiet", page.conflicts.length ? "Choose one to compare." : page.silent_shards.length ? "The others have none." : after ? "There are no more." : "There are no conflicts."),
      page.conflicts.map(choice),
      after && h("button.plain", { onclick: () => turnTo(null) }, "Back to the first"),
      page.next && h("button.plain", { onclick: () => turnTo(page.next) }, "Next 50"),
    ]];
  });
  const update = () => load.isIdle() && isDue() && load();
  update();
  return { element: h("div.split", list, detail), update };
}
