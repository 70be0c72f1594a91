// Element construction and in-place updates. Strings only ever become text nodes, never markup.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

function createFactories(createElement) {
  const createFactory =
    (tag) =>
    (first, ...children) => {
      const element = createElement(tag);
      const hasAttributes = first?.constructor === Object;
      for (const [name, value] of Object.entries(hasAttributes ? first : {})) {
        if (value !== false && value != null)
          setAttribute(element, name, value === true ? "" : value);
      }
      element.append(...flattenChildren(hasAttributes ? children : [first, ...children]));
      return element;
    };
  return new Proxy({}, { get: (_, tag) => createFactory(tag) });
}

/** `const { div } = html; div({ class: "row" }, "text", child)`. The attributes are optional. */
export const html = createFactories((tag) => document.createElement(tag));
export const svg = createFactories((tag) => document.createElementNS(SVG_NAMESPACE, tag));

function flattenChildren(children) {
  return children.flat(Infinity).filter((child) => child != null && child !== false);
}

function setAttribute(element, name, value) {
  // The content security policy allows styles only through the object model.
  if (name === "style") element.style.cssText = value;
  else element.setAttribute(name, value);
}

const getKey = (node) => `${node.nodeName}:${node.dataset?.key ?? ""}`;

/** Make `parent` show `children`, keeping matching nodes, and so focus, typed text and scroll. */
export function updateChildren(parent, ...children) {
  const sources = flattenChildren(children).map((child) =>
    child instanceof Node ? child : document.createTextNode(child),
  );
  const candidates = new Map();
  for (const node of parent.childNodes) {
    if (!candidates.has(getKey(node))) candidates.set(getKey(node), []);
    candidates.get(getKey(node)).push(node);
  }
  const targets = sources.map((source) => {
    const target = candidates.get(getKey(source))?.shift();
    return target ? updateNode(target, source) : source;
  });
  for (const node of [...candidates.values()].flat()) node.remove();
  let next = parent.firstChild;
  for (const target of targets) {
    // Moving a node would take the keyboard focus from it, so the others move around that one.
    if (target === next || target.contains(document.activeElement)) next = target.nextSibling;
    else parent.insertBefore(target, next);
  }
}

function updateNode(target, source) {
  if (target.isEqualNode(source)) return target;
  if (target.nodeType === Node.TEXT_NODE) {
    target.data = source.data;
    return target;
  }
  for (const name of target.getAttributeNames()) {
    if (name !== "open" && !source.hasAttribute(name)) target.removeAttribute(name);
  }
  for (const { name, value } of source.attributes) {
    if (target.getAttribute(name) !== value) setAttribute(target, name, value);
  }
  updateChildren(target, [...source.childNodes]);
  return target;
}
