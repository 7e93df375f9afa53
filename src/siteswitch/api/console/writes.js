// What is known from here about whether the website takes writes.

/** The status that was heard last, or null. A dialog outlives the screen that opened it, so it looks here. */
export const latest = { status: null };

/** A site that hears no second place would not know of a failover, unless it is itself writing alone. */
export const isCutOff = ({ places_answering: places, writes }) => places.length < 2 && !["up", "partial"].includes(writes);

/** A banner's tone and sentence, and the tab's title. There is no sentence while all is well or a switch pauses writes. */
export function aboutWrites(status) {
  const { writer, seen_from: here } = status;
  if (!writer) return { tone: "bad", text: "It is not known whether any site takes writes.", title: "Writer unknown" };
  const known = asSeenFromHere(status);
  if (!isCutOff(status) || !known.text) return known;
  return { ...known, text: `${known.text} ${here} is cut off, so another writer may have taken over unseen. Look at the other site's console.` };
}

function asSeenFromHere({ writer, writes, sites, operation, seen_from: here, failing_kinds: kinds }) {
  const { state, note, problems } = sites[writer];
  const cause = problems[0] ?? note; // A note may only tell of work that waits for the problem.
  const why = cause ? `: ${cause.replace(/\.$/, "")}.` : ".";
  if (writes === "up" || (operation?.type === "switch" && state === "writer")) return { title: `${writer} writes` };
  if (writes === "partial" && kinds.length > 0) {
    const which = `Every ${kinds.join(" and ")} write fails`;
    return { tone: "warn", text: `${which} at ${writer}${why}`, title: which };
  }
  if (writes === "partial") return { tone: "warn", text: `Some writes fail at ${writer}, and it takes the others${why}`, title: "Some writes fail" };
  if (writes === "down") {
    const text = state === "unreachable" ? `Writes are down: ${writer} does not answer, and the journal has not heard from it.` : `Writes are down at ${writer}${why}`;
    return { tone: "bad", text, title: "Writes are down" };
  }
  const rest = writes === "unseen" ? "but it is still writing to the journal" : "so it is not known whether it takes writes";
  return { tone: "warn", text: `${writer} cannot be reached from ${here}, ${rest}.`, title: `${writer} cannot be reached` };
}

/** For the dialog of a failover, unless writes are known to be down. */
export function stillWriting(status) {
  if (!status?.writer || status.writes === "down") return "";
  const known = { up: "still takes writes", partial: "still takes some writes", unseen: "is still writing to the journal" };
  return `${status.writer} ${known[status.writes] ?? "may still be taking writes"}. A failover stops it, and strands whatever has not been copied.`;
}
