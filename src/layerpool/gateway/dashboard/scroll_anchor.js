// Keeps the table row under the pointer in its position while the content above it changes height.

const ROW_SELECTOR = ".anchored tbody tr:hover";

/** Calls `updatePage`. Where the page cannot scroll far enough, it gets temporary margins. */
export function keepHoveredRowInPlace(updatePage) {
  const row = document.querySelector(ROW_SELECTOR);
  const button = row?.querySelector("button:hover"); // it moves within a row that grows
  const anchor = button ?? row;
  const getTop = () => anchor.getBoundingClientRect().top;
  const previousTop = row && getTop();
  document.body.style.minHeight = "";
  for (const table of document.querySelectorAll(".anchored")) table.style.marginTop = "";
  updatePage();
  if (!anchor?.isConnected || Math.abs(getTop() - previousTop) < 1) return;
  document.body.style.minHeight = `${innerHeight + scrollY + getTop() - previousTop}px`;
  scrollBy(0, getTop() - previousTop);
  row.closest("table").style.marginTop = `${Math.max(previousTop - getTop(), 0)}px`;
}
