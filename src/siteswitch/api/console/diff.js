// Compares two texts line by line, and two lines word by word, for showing side by side.

const MAX_CELLS = 4_000_000;
const WORDS = new Intl.Segmenter(undefined, { granularity: "word" });

/** The pairs of line numbers in a longest common subsequence. Past MAX_CELLS there are none, so all shows as changed. */
function common(a, b) {
  const width = b.length + 1;
  if ((a.length + 1) * width > MAX_CELLS) return [];
  const longest = new Uint16Array((a.length + 1) * width);
  for (let i = a.length - 1; i >= 0; i--) {
    for (let j = b.length - 1; j >= 0; j--) {
      const at = i * width + j;
      longest[at] = a[i] === b[j] ? longest[at + width + 1] + 1 : Math.max(longest[at + width], longest[at + 1]);
    }
  }
  const pairs = [];
  for (let i = 0, j = 0; i < a.length && j < b.length; ) {
    if (a[i] === b[j]) pairs.push([i++, j++]);
    else if (longest[(i + 1) * width + j] >= longest[i * width + j + 1]) i++;
    else j++;
  }
  return pairs;
}

/** Rows of {left, right, same}. A side with nothing in a row has undefined there. */
function align(left, right) {
  const shorter = Math.min(left.length, right.length);
  let [head, tail] = [0, 0];
  while (head < shorter && left[head] === right[head]) head++;
  while (head + tail < shorter && left.at(-1 - tail) === right.at(-1 - tail)) tail++;
  const [a, b] = [left.slice(head, left.length - tail), right.slice(head, right.length - tail)];
  const same = (line) => ({ left: line, right: line, same: true });
  const rows = left.slice(0, head).map(same);
  let [i, j] = [0, 0];
  for (const [untilA, untilB] of [...common(a, b), [a.length, b.length]]) {
    while (i < untilA || j < untilB) {
      rows.push({ left: i < untilA ? a[i++] : undefined, right: j < untilB ? b[j++] : undefined, same: false });
    }
    if (i < a.length) rows.push(same(a[i]));
    [i, j] = [i + 1, j + 1];
  }
  return rows.concat(left.slice(left.length - tail).map(same));
}

export const diff = (left, right) => align(left.split("\n"), right.split("\n"));

/** Each of two lines as [text, changed] pieces. Words are the browser's own, so this works for scripts without spaces too. */
export function changedWords(left, right) {
  const [a, b] = [left, right].map((line) => Array.from(WORDS.segment(line), ({ segment }) => segment));
  const rows = align(a, b);
  const pieces = (side) => rows.filter((row) => row[side] !== undefined).reduce((joined, row) => {
    if (joined.at(-1)?.[1] === !row.same) joined.at(-1)[0] += row[side];
    else joined.push([row[side], !row.same]);
    return joined;
  }, []);
  return [pieces("left"), pieces("right")];
}
