// Describes a model's answer, with its code and emphasis. Everything else stays plain text.

import { describe } from "./dom.js";

// A fence without its end extends to the end of the text, as while an answer is streamed.
const CODE_BLOCK = /^[ \t]*(`{3,}(?!`)|~{3,}(?!~))([^`\n]*)(?:\n|$(?![^]))([^]*?)(?:^[ \t]*\1[`~]*[ \t]*$|$(?![^]))/gm;
// A delimiter inside a word or an expression, as in 2**3 or f(**a), is part of the answer.
const INLINE_CODE = /(?<![\w`])`([^`\n]+)`(?![\w`])/u;
const EMPHASIS = /(?<!\S)\*\*([\p{L}\p{N}](?:[^*\n]*[^*\s])?)\*\*(?=[.,:;!?]*(?!\S))/u;
const INLINE_MARKUP = new RegExp(`${INLINE_CODE.source}|${EMPHASIS.source}`, "gu");

/** Returns the results of `describeMatch`, and of `describeRest` for the text around them. */
function replaceMatches(text, pattern, describeMatch, describeRest) {
  const parts = [];
  let startIndex = 0;
  for (const match of text.matchAll(pattern)) {
    parts.push(describeRest(text.slice(startIndex, match.index)), describeMatch(match));
    startIndex = match.index + match[0].length;
  }
  return [...parts, describeRest(text.slice(startIndex))];
}

export const describeInline = (text) => replaceMatches(text, INLINE_MARKUP,
  ([, code, emphasis]) =>
    code ? describe("code", { dir: "ltr" }, code) : describe("strong", {}, emphasis),
  (rest) => rest || null);

const describeParagraph = (text) =>
  text.trim() ? describe("p", { dir: "auto" }, describeInline(text.replace(/^\n+|\n+$/g, ""))) : null;

export const describeMarkdown = (text) => replaceMatches(text, CODE_BLOCK,
  ([, , caption, code]) => [
    caption.trim() ? describe("div", { class: "muted", dir: "ltr" }, caption) : null,
    describe("pre", { dir: "ltr", tabindex: 0 }, describe("code", {}, code.replace(/\n$/, ""))),
  ],
  describeParagraph);
