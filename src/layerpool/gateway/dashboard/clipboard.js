// Copies text exactly. Unlike `navigator.clipboard`, this also works over plain HTTP.

/** Returns whether the browser has allowed the copy. */
export function copyText(text) {
  document.oncopy = (event) => {
    event.clipboardData.setData("text/plain", text);
    event.preventDefault();
  };
  const isCopied = document.execCommand("copy");
  document.oncopy = null;
  return isCopied;
}
