// What is known from here about whether the website takes writes.

/** The status that was heard last, or null. A dialog outlives the screen that opened it, so it looks here. */
export const latest = { status: null };

/** A banner's tone and sentence, and the tab's title. There is no sentence while all is well or a switch pauses writes. */
export function aboutWrites({ writer, writes, sites, operation, seen_from: here, failing_kinds: kinds }) {
  if (!writer) return { tone: "bad", text: "It is not known whether any site takes writes.", title: "Writer unknown" };
  const { state, note } = sites[writer];
  const why = note ? `: ${note.replace(/\.$/, "")}.` : ".";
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
