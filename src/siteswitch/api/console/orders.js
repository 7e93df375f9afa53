// The dialog behind every button. An order that moves the writer or gives up data has a dry run first, and then needs the
// site's name typed. It goes out with the epoch that was shown, so it is refused if the state has moved on.

import { order } from "./api.js";
import { field, h, loader, notice, pause, put } from "./dom.js";
import { figures, progress, verdict } from "./operation.js";
import { latest, stillWriting } from "./writes.js";

const DRY_RUN_MS = { failover: 700, switch: 2000, reconcile: 2000 }; // A switch's checks write to the new site's stores.
const STALE_MS = 3000;
const [MOST_SECONDS, MOST_WRITES] = [86_400, 1e12];

const ORDERS = {
  switch: (site) => ({
    label: `Switch to ${site}`, style: "primary", dryRun: true, body: { to: site },
    about: `Writes pause briefly while ${site} catches up. Nothing acknowledged is lost. If it cannot finish in time, it aborts.`,
  }),
  rehearse: (site) => ({
    label: "Rehearse", body: { to: site },
    about: `Does all of a switch to ${site} but the fence: it checks, tries writes, drains and compares reads. No write is paused.`,
  }),
  failover: (site) => ({
    label: `Fail over to ${site}`, style: "danger", dryRun: true, body: { to: site },
    about: `For emergencies. ${site} takes writes at once, without waiting for what it lacks. The report lists every such key. ` +
      "The figure below is kept up to date, and grows for as long as the other site takes writes.",
  }),
  arm: (site) => ({
    label: `Arm a failover to ${site}`, body: { to: site },
    about: `It fires once, when ${site} and the witness have heard nothing safe from the writer for this long. ` +
      "If it would lose more than you allow, it declines, and the writer may resume. " +
      "This limit counts each write. The overview counts keys, of which one may have several.",
    numbers: [
      { name: "after_s", label: "After how many seconds", least: 3, most: MOST_SECONDS },
      { name: "lose_at_most", label: "Acknowledged writes that it may lose", least: 0, most: MOST_WRITES },
    ],
  }),
  disarm: () => ({ label: "Disarm", about: "No failover happens by itself any more." }),
  alone: (site) => ({
    type: "failover", label: `Go on alone in ${site}`, style: "danger", dryRun: true, body: { to: site },
    about: `${site} cannot reach a second place, so it takes no writes. It may go on alone only if the others are stopped.`,
  }),
  giveUp: (site) => ({
    type: "reconcile", label: `Give up on ${site}`, style: "danger", dryRun: true, body: { give_up_on: site },
    about: `Declares the data stranded in ${site} gone for good. Each lost key is left at an earlier revision, or removed.`,
  }),
  rejoin: (site) => ({
    label: `Rejoin ${site}`, style: "primary", body: { site },
    about: `Saves the writes stranded in ${site}, makes it the standby, then repairs what can be repaired.`,
  }),
  reconcile: () => ({ label: "Reconcile", about: "Repairs what can be repaired now. It never overwrites a newer write." }),
  audit: () => ({ label: "Audit", about: "Compares all stores in both sites. Its findings become the latest report." }),
  abort: () => ({ label: "Abort the switch", about: "Ends the switch if it is still draining. The old site goes on writing." }),
};

/** `style` replaces the order's own. */
export function orderButton(name, site, silentPlaces = [], style) {
  const plan = { type: name, style: "", ...ORDERS[name](site) };
  return h(`button.${style ?? plan.style}`, { onclick: () => open(plan, site, silentPlaces) }, `${plan.label}…`);
}

function open(plan, site, silentPlaces) {
  const dialog = h("dialog", { "aria-label": plan.label, onclose });
  const close = (label) => h("button", { type: "button", onclick: () => dialog.close() }, label);
  const why = h("input", { maxlength: 1000, autocomplete: "off" });
  const typed = h("input", { autocomplete: "off", autocapitalize: "none", spellcheck: "false", oninput: arm });
  const go = h(`button.${plan.style || "primary"}`, plan.label);
  const cost = h("div", { "aria-live": "polite" });
  const down = silentPlaces.map((place) => h("input", { type: "checkbox", value: place, onchange: () => runDry(false) }));
  const undelete = h("input", { type: "checkbox", onchange: () => runDry(false) });
  const numbers = (plan.numbers ?? []).map((number) =>
    ({ ...number, input: h("input", { type: "number", required: true, min: number.least, max: number.most, value: number.least }) }));
  let prediction = null;
  let stale = false;

  function onclose() {
    dialog.remove();
    // The button that opened it may be gone, now that the order has changed things.
    if (document.activeElement === document.body) document.querySelector("nav [aria-current]").focus();
  }

  function body() {
    const confirmed = down.filter((box) => box.checked).map((box) => box.value);
    return {
      ...plan.body, why: why.value, ...Object.fromEntries(numbers.map(({ name, input }) => [name, input.valueAsNumber])),
      ...(confirmed.length && { confirm_down: confirmed }), ...(undelete.checked && { accept_missed_deletes: true }),
    };
  }

  /** A lag does not bar a switch, which waits for it to end. */
  function arm() {
    const passed = ["done", "needs_attention"].includes(prediction?.outcome) || prediction?.steps.at(-1)?.waiting_for;
    go.disabled = Boolean(plan.dryRun) && !(passed && !stale && typed.value.trim() === site);
  }

  /** The order goes out with the epoch of the first run, so `again` only brings the cost up to date. */
  const runDry = loader(cost, async (again, isLatest) => {
    if (!again) {
      prediction = null;
      arm();
      put(cost, notice("", "Running the checks…"));
    }
    const withdraw = setInterval(() => {
      if (!again || !isLatest()) return;
      put(cost, notice("warn", "What this would cost now is not known."));
      stale = latest.status === null; // A dry run that is only slow must not bar an emergency.
      arm();
    }, STALE_MS);
    const result = await order(plan.type, { ...body(), dry_run: true }).finally(() => clearInterval(withdraw));
    stale = false;
    // A site that has come back must be given up anew.
    if (isLatest() && prediction?.site_silent && !result.site_silent) typed.value = "";
    if (isLatest()) prediction = { ...result, epoch: prediction?.epoch ?? result.epoch };
    if (result.outcome === "refused") lastResort.hidden = down.length === 0;
    arm();
    const warning = plan.type === "failover" && latest.status?.writer !== site && stillWriting(latest.status);
    return [warning && notice("warn", warning), verdict(result), figures(result)];
  });

  async function keepPredicting() {
    await runDry(false);
    while (plan.type in DRY_RUN_MS && cost.isConnected) {
      await pause(DRY_RUN_MS[plan.type]);
      if (cost.isConnected) await runDry(true);
    }
  }

  async function onsubmit(event) {
    event.preventDefault();
    const given = { ...body(), ...(plan.dryRun && { expect_epoch: prediction.epoch }) };
    if (prediction?.site_silent) given.expect_silent = true;
    const [steps, leave] = [h("div", notice("", "Sending the order…")), close("Close")];
    put(dialog, steps, h("div.actions", leave));
    leave.focus();
    const ended = await order(plan.type, given, (operation) => put(steps, progress(operation))).catch((error) => {
      steps.append(notice("bad", error.message));
      return error.status < 500 && { outcome: "refused", reason: error.message };
    });
    if (ended.outcome === "refused" && numbers.length > 0) { // What was typed stays, to be corrected.
      put(cost, verdict(ended));
      put(dialog, form);
      go.focus();
    }
  }

  const lastResort = h("fieldset", { hidden: true },
    h("legend", "Only if too few places answer"),
    down.map((box) => h("label", box, ` I have made sure that ${box.value} is stopped`)),
    down.length > 1 && h("label", undelete, ` I accept that ${site} may serve keys that were deleted without it`));
  const form = h("form", { onsubmit },
    h("h2", plan.label), h("p.quiet", plan.about), cost, lastResort,
    numbers.map(({ label, input }) => field(label, input)),
    plan.dryRun && field(`Type ${site} to go ahead`, typed),
    field("Why (for the history)", why),
    h("div.actions", close("Cancel"), go));
  document.body.append(put(dialog, form));
  dialog.showModal();
  if (plan.dryRun) keepPredicting();
}
