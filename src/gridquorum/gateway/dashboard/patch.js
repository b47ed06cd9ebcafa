// Updates elements in place, so that a redraw keeps the focus, the scroll position, the selected text and
// whatever the reader has opened. Siblings correspond by tag name and `data-key`, and then by their order.

function indexByKey(nodes) {
  const counts = new Map();
  const getKey = (node) => {
    const name = `${node.nodeName} ${node.dataset?.key ?? ""}`;
    counts.set(name, (counts.get(name) ?? 0) + 1);
    return `${name} ${counts.get(name)}`;
  };
  return new Map(nodes.map((node) => [getKey(node), node]));
}

function patchNode(node, source) {
  if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== source.data) node.data = source.data;
  } else if (node.setOptions) {
    node.setOptions(source.options);
  } else {
    for (const { name } of [...node.attributes]) {
      if (name !== "open" && !source.hasAttribute(name)) node.removeAttribute(name);
    }
    for (const { name, value } of source.attributes) {
      if (node.getAttribute(name) !== value) node.setAttribute(name, value);
    }
    patchChildren(node, [...source.childNodes]);
  }
}

// `children` may contain falsy values, which are skipped.
export function patchChildren(parent, children) {
  const [current, next] = [[...parent.childNodes], children.filter(Boolean)].map(indexByKey);
  for (const [key, node] of current) if (!next.has(key)) node.remove();
  [...next].forEach(([key, source], index) => {
    const node = current.get(key) ?? source;
    if (node !== source) patchNode(node, source);
    if (parent.childNodes[index] !== node) parent.insertBefore(node, parent.childNodes[index] ?? null);
  });
}

export const setText = (element, text) => patchChildren(element, [new Text(text)]);
