// A box of one line drops line ends, which texts and keys may have. So it shows a symbol in their place.

const SYMBOLS = { "\n": "␊", "\r": "␍" };

export const boxText = (text) => text?.replace(/[\n\r]/g, (end) => SYMBOLS[end]);

/** What `typed` stands for, in a box that was given `boxText(given)`. */
export function fromBox(typed, given) {
  if (typed === boxText(given)) return given;
  const ends = Object.keys(SYMBOLS).filter((end) => given?.includes(end));
  return ends.reduce((text, end) => text.replaceAll(SYMBOLS[end], end), typed);
}
