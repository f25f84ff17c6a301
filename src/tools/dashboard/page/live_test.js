// Keeps a test's page current while its run goes on, without taking from the reader a waveform or a place in a log.

import {fill} from './parts.js';

export const BETWEEN_LOOKS_MS = 700;

// Gives a function that takes, for each card, what it depends on, how it is made, and perhaps what carries over from
// the card that it replaces. Only those whose facts have changed are made again.
export function renewer(main) {
  let shown = null;
  return (cards) => {
    const isFirst = !shown;
    shown = cards.map(([facts, make, carryOver], i) => {
      const [key, old] = [JSON.stringify(facts), shown?.[i]];
      if (old?.key === key) return old;
      const element = make() || document.createComment('');
      const restore = old && carryOver?.(old.element);
      old?.element.replaceWith(element);
      restore?.(element);
      return {key, element};
    });
    if (isFirst) fill(main, shown.map(({element}) => element));
  };
}

// A log that the reader has chosen stays chosen. It follows its end, unless the reader has scrolled away from there.
export function keepPlaceInLog(old) {
  const name = old.querySelector('button ~ button[aria-pressed=true]')?.textContent;
  const text = old.querySelector('.text');
  const top = text && text.scrollTop < 0 ? text.scrollHeight + text.scrollTop : null; // It scrolls from its end.
  return (card) => {
    [...card.querySelectorAll('button')].find((tab) => tab.textContent === name)?.click();
    const now = card.querySelector('.text');
    if (now && top !== null) now.scrollTop = top - now.scrollHeight;
  };
}
