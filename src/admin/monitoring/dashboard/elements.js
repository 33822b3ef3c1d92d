// Builds elements and formats numbers. Strings become text nodes; nothing is parsed as markup.

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export function createHtml(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return fillElement(element, attributes, children);
}

/** As replaceChildren(), but keeps each node whose text is unchanged, and so a selection in it. */
export function updateChildren(parent, children) {
  const oldChildren = [...parent.childNodes];
  children.forEach((child, index) => {
    const oldChild = oldChildren[index];
    if (!oldChild) parent.append(child);
    else if (oldChild.cloneNode().isEqualNode(child.cloneNode())) updateChildren(oldChild, [...child.childNodes]);
    else oldChild.replaceWith(child);
  });
  for (const oldChild of oldChildren.slice(children.length)) oldChild.remove();
}

export const getElement = (id) => document.getElementById(id);

// NaN stands for an unknown value.
const makeFormatter = (format) => (value) => (Number.isFinite(value) ? format(value) : "–");
const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const formatInteger = makeFormatter(new Intl.NumberFormat("en").format);
export const formatCount = makeFormatter(compactFormat.format);
export const formatPercent = makeFormatter(
  new Intl.NumberFormat("en", { style: "percent", maximumFractionDigits: 1 }).format,
);
export const formatSeconds = makeFormatter((seconds) => {
  const [scale, unit] = seconds >= 1 ? [1, "s"] : seconds >= 1e-3 ? [1e3, "ms"] : [1e6, "µs"];
  return `${Number((seconds * scale).toPrecision(3))} ${unit}`;
});
