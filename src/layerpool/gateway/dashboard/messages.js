// Rewords the coordinator's messages, which are written for programs and terminals, for the page.

import { describe } from "./dom.js";
import { formatBytes } from "./format.js";

const BYTE_COUNT = /\b(\d{4,}) bytes\b/g;
const CODE_SPAN = /`([^`\n]+)`/;
const UNKNOWN_OUTCOME_TEXT = " The change may have been applied: check that before you repeat it.";
const TEXTS_BY_CODE = {
  pool_unavailable: "The pool refuses new requests now. An administrator's Pool view has the cause.",
  daily_tokens_reserved: "This key's other running requests may use the rest of its tokens for " +
    "today. Send the message again when one has ended.",
};
const LABEL_RULE = "must have 1 to 128 characters, and no control characters.";
const TEXTS_BY_INVALID_FIELD = {
  name: `The name ${LABEL_RULE}`,
  cache_group: `The cache group ${LABEL_RULE}`,
};
const FIELD_SUBJECTS = { max_tokens: "The token limit", messages: "The conversation" };

/** Shows commands as code, and sizes in MB or GB. */
export const describeMessage = (message) =>
  message.replace(BYTE_COUNT, (_, count) => formatBytes(Number(count))).split(CODE_SPAN)
    .map((text, index) => (index % 2 ? describe("code", { dir: "ltr" }, text) : text || null));

/** Returns the message of an `ApiError` or any other error as a sentence. */
export function formatError({ message, code, parameter, isOutcomeUnknown }) {
  const text = TEXTS_BY_CODE[code] ?? (code === "invalid_value" && TEXTS_BY_INVALID_FIELD[parameter]);
  const suffix = isOutcomeUnknown ? UNKNOWN_OUTCOME_TEXT : "";
  if (text) return text + suffix;
  const subject = FIELD_SUBJECTS[parameter];
  const sentence = subject ? message.replace(`${parameter}:`, subject) : message;
  return sentence.replace(/^[a-z]+(?= )/, (word) => word[0].toUpperCase() + word.slice(1))
    .replace(/(?<![.?])$/, ".") + suffix;
}
