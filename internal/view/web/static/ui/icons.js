// Outline icons on a 24 by 24 grid.

const SVG_NAMESPACE = 'http://www.w3.org/2000/svg';
const PATHS = {
  home: 'M4 11l8-7 8 7v9h-5v-6H9v6H4z',
  search: 'M4 11a7 7 0 1 0 14 0 7 7 0 1 0-14 0M16 16l5 5',
  bell: 'M4 17h16l-2-3v-4a6 6 0 0 0-12 0v4zM10 20.5h4',
  person: 'M8 8a4 4 0 1 0 8 0 4 4 0 1 0-8 0M4 21a8 6.5 0 0 1 16 0',
  settings: 'M4 7h8m5 0h3M4 17h3m5 0h8M12 7a2.5 2.5 0 1 0 5 0 2.5 2.5 0 1 0-5 0M7 17a2.5 2.5 0 1 0 5 0 2.5 2.5 0 1 0-5 0',
  compose: 'M4 20l1-5L16 4l4 4L9 19zM13.5 6.5l4 4',
  reply: 'M12 4a8 8 0 1 1 0 16H4v-8a8 8 0 0 1 8-8z',
  repost: 'M5 12V9a2 2 0 0 1 2-2h12l-3-3M19 12v3a2 2 0 0 1-2 2H5l3 3',
  quote: 'M10 12H4V6h6v7q0 4-4 5M20 12h-6V6h6v7q0 4-4 5',
  like: 'M12 20l-7.2-7.3a4.7 4.7 0 0 1 7.2-6 4.7 4.7 0 0 1 7.2 6z',
  shield: 'M12 3l7.5 3v6q0 6-7.5 9-7.5-3-7.5-9V6z',
  check: 'M5 12.5l4.5 4.5L19 7',
  flag: 'M6 21V4h12l-3 4.5 3 4.5H6',
  trash: 'M4 7h16M9 7V4h6v3M6 7l1 13h10l1-13',
  image: 'M4 5h16v14H4zM4 16l5-5 4 4 2-2 5 4M15.5 9h.1',
  poll: 'M6 20v-8M12 20V4M18 20v-11',
  close: 'M6 6l12 12M18 6L6 18',
};

/** @typedef {keyof typeof PATHS} IconName */

/** @param {IconName} name */
export function createIcon(name) {
  const [icon, path] = ['svg', 'path'].map((tag) => document.createElementNS(SVG_NAMESPACE, tag));
  icon.setAttribute('viewBox', '0 0 24 24');
  icon.setAttribute('class', `icon icon-${name}`);
  icon.setAttribute('aria-hidden', 'true');
  path.setAttribute('d', PATHS[name]);
  icon.append(path);
  return icon;
}
