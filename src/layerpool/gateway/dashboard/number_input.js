// Reads a limit from a text field. `<input type="number">` drops the characters that it rejects.

// A single "." or "," is a decimal separator in some locales, so it needs at least two groups.
const INTEGER = /^(\d+|[1-9]\d{0,2}([\p{Zs}'’_]\d{3})+|[1-9]\d{0,2}([.,])\d{3}(\3\d{3})+)$/u;

/** Returns null for an empty `input`. Throws an error whose `parameter` is the input's name. */
export function readLimit(input) {
  const text = input.value.trim();
  if (!text) return null;
  const limit = INTEGER.test(text) ? Number(text.replace(/\D/g, "")) : NaN;
  if (Number.isSafeInteger(limit) && limit >= 1) return limit;
  const rule = limit > 1 ? `at most ${Number.MAX_SAFE_INTEGER}`
    : "a whole number of at least 1, in digits only (such as 50000), or empty";
  const message = `“${input.labels[0].textContent.trim()}” is “${text}”, but must be ${rule}.`;
  throw Object.assign(new Error(message), { parameter: input.name });
}
