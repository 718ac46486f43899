// Describes elements as plain objects, and updates the page to match them in place. Elements that
// persist keep their selection and focus. Values become text nodes or attributes, never markup.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const descriptions = new WeakMap();

export const getElement = (id) => document.getElementById(id);

/**
 * `attributes` may hold `key`, which identifies the element among its siblings, `style`, an object
 * of CSS properties, and `onclick`. Children that are null or false are omitted.
 */
export function describe(tag, attributes = {}, ...children) {
  const { key, style = {}, onclick = null, ...others } = attributes;
  return { tag, key, style, onclick, attributes: others, children };
}

export const describeText = (className, ...children) =>
  describe("span", { class: className }, ...children);

/** Makes the children of `parent` match `children`. */
export function render(parent, ...children) {
  const items = children.flat(Infinity).filter((child) => child != null && child !== false);
  const unused = new Map([...parent.childNodes].map((node, index) =>
    [descriptions.get(node)?.key ?? index, node]));
  const nodes = items.map((item, index) => {
    const key = item.key ?? index;
    const node = unused.get(key);
    if (!node || descriptions.get(node)?.tag !== item.tag) return createNode(parent, item);
    unused.delete(key);
    return updateNode(node, item);
  });
  for (const node of unused.values()) {
    if (node.contains(document.activeElement)) moveFocus(parent);
    node.remove();
  }
  arrangeChildren(parent, nodes);
}

/** Lets Tab continue from `element`, instead of from the start of the page. */
export function moveFocus(element) {
  element.tabIndex = -1;
  element.focus({ preventScroll: true });
}

function createNode(parent, item) {
  if (!item.tag) return document.createTextNode(item);
  const isSvg = item.tag === "svg" || parent.namespaceURI === SVG_NAMESPACE;
  return updateNode(
    isSvg ? document.createElementNS(SVG_NAMESPACE, item.tag) : document.createElement(item.tag),
    item);
}

function updateNode(node, item) {
  if (!item.tag) {
    const text = String(item);
    if (!text.startsWith(node.data)) node.data = text;
    else if (text !== node.data) node.appendData(text.slice(node.length));
    return node;
  }
  const previous = descriptions.get(node) ?? { attributes: {}, style: {} };
  applyChanges(previous.attributes, item.attributes, (name, value) =>
    value == null ? node.removeAttribute(name) : node.setAttribute(name, value));
  applyChanges(previous.style, item.style, (name, value) =>
    node.style.setProperty(name, value ?? ""));
  node.onclick = item.onclick;
  descriptions.set(node, item);
  render(node, item.children);
  return node;
}

function applyChanges(previous, current, setValue) {
  for (const name in { ...previous, ...current }) {
    if (previous[name] !== current[name]) setValue(name, current[name]);
  }
}

/** Moving a node clears its selection and focus, so such a node stays and its siblings move. */
function arrangeChildren(parent, nodes) {
  let cursor = parent.firstChild;
  for (const node of nodes) {
    if (node === cursor || (node.parentNode === parent && isInUse(node))) cursor = node.nextSibling;
    else parent.insertBefore(node, cursor);
  }
}

const isInUse = (node) =>
  node.contains(document.activeElement) || node.contains(getSelection().anchorNode);
