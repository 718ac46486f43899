// Rewords the coordinator's messages, which are written for programs and terminals, for the page.

import { formatBytes } from "./format.js";
import { describeInline } from "./rich_text.js";

const BYTE_COUNT = /\b(\d{4,}) bytes\b/g;
const TEXTS_BY_CODE = {
  pool_unavailable: "The pool refuses new requests now. An administrator's Pool view has the cause.",
  daily_tokens_reserved: "This key's other running requests may use the rest of its tokens for " +
    "today. Send the message again when one has ended.",
};
const LABEL_RULE = "must have 1 to 128 characters, and no control characters.";
const LIMIT_RULE = "must be a whole number of at least 1, or empty.";
const TEXTS_BY_INVALID_FIELD = {
  name: `The name ${LABEL_RULE}`,
  cache_group: `The cache group ${LABEL_RULE}`,
  max_concurrent_requests: `“Concurrent requests” ${LIMIT_RULE}`,
  max_tokens_per_day: `“Tokens a day” ${LIMIT_RULE}`,
  max_tokens: `The token limit ${LIMIT_RULE}`,
};
const FIELD_SUBJECTS = { max_tokens: "The token limit", messages: "The conversation" };

/** Shows commands as code, and sizes in MB or GB. */
export const describeMessage = (message) =>
  describeInline(message.replace(BYTE_COUNT, (_, count) => formatBytes(Number(count))));

/** Returns the message of an `ApiError` or any other error as a sentence. */
export function formatError({ message, code, parameter }) {
  const text = TEXTS_BY_CODE[code] ?? (code === "invalid_value" && TEXTS_BY_INVALID_FIELD[parameter]);
  if (text) return text;
  const subject = FIELD_SUBJECTS[parameter];
  const sentence = subject ? message.replace(`${parameter}:`, subject) : message;
  return sentence.replace(/^[a-z]+(?= )/, (word) => word[0].toUpperCase() + word.slice(1))
    .replace(/(?<![.?])$/, ".");
}
