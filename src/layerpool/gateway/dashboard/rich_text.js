// Describes a model's answer. Markdown only styles it: the elements' text is exactly the answer,
// since no rule can tell the emphasis in `a **b c** d` from the powers in `a **2 + c** 2`.

import { describe, describeText } from "./dom.js";

// A fence without its end extends to the end of the text, as while an answer is streamed.
const CODE_BLOCK = /^([ \t]*(`{3,}(?!`)|~{3,}(?!~))[^`\n]*(?:\n|$(?![^])))([^]*?)(^[ \t]*\2[`~]*[ \t]*$\r?\n?|$(?![^]))/gm;
// A delimiter inside a word or an expression, as in 2**3 or f(**a), starts no style.
const INLINE_CODE = /(?<![\w`])`([^`\n]+)`(?![\w`])/u;
const EMPHASIS = /(?<!\S)\*\*([\p{L}\p{N}](?:[^*\n]*[^*\s])?)\*\*(?=[.,:;!?]*(?!\S))/u;
const INLINE_MARKUP = new RegExp(`${INLINE_CODE.source}|${EMPHASIS.source}`, "gu");
const INVISIBLE_CHARACTER = /(?![\n\t ])[\p{Cc}\p{Z}\p{Default_Ignorable_Code_Point}]/gu;

/** Returns the results of `describeMatch`, and of `describeRest` for the text around them. */
function replaceMatches(text, pattern, describeMatch, describeRest = (rest) => rest) {
  const parts = [];
  let startIndex = 0;
  const addRest = (rest) => rest && parts.push(describeRest(rest));
  for (const match of text.matchAll(pattern)) {
    addRest(text.slice(startIndex, match.index));
    parts.push(describeMatch(match));
    startIndex = match.index + match[0].length;
  }
  addRest(text.slice(startIndex));
  return parts;
}

const describeDelimiter = (text) => describeText("muted", text);
const describeDelimited = (delimiter, element) =>
  [describeDelimiter(delimiter), element, describeDelimiter(delimiter)];

const describeParagraph = (text) => describe("p", { dir: "auto" },
  replaceMatches(text, INLINE_MARKUP, ([, code, emphasis]) => (code
    ? describeDelimited("`", describe("code", { dir: "ltr" }, code))
    : describeDelimited("**", describe("strong", {}, emphasis)))));

export const describeMarkdown = (text) => replaceMatches(text, CODE_BLOCK,
  ([, opening, , code, closing]) => describe("pre", { dir: "ltr", tabindex: 0 },
    describeDelimiter(opening), describe("code", {}, code), describeDelimiter(closing)),
  describeParagraph);

/** Labels each invisible character with its code point. The label is CSS, and so is never copied. */
export const describeRawText = (text) => describe("pre", { class: "raw", dir: "ltr" },
  replaceMatches(text, INVISIBLE_CHARACTER, ([character]) => describe("bdi", {
    "data-code-point": `U+${character.codePointAt(0).toString(16).toUpperCase().padStart(4, "0")}`,
  }, character)));
