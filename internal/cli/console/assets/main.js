// Logging in, and keeping the page current.

import { showChart } from './chart.js';
import { showCluster, showNoCluster } from './cluster.js';
import { search, showFleet, showMap, showMatches } from './fleet.js';
import { showIncidents } from './incidents.js';
import { address, byId } from './page.js';

// A cluster is refreshed less often, since each look reads its volumes.
const fleetEvery = 1000, clusterEvery = 3000, incidentsEvery = 5000, patience = 15000;

const fragment = () => new URLSearchParams(location.hash.slice(1));
const chosen = () => fragment().get('cluster');
let clusters = [], latest = {}, revealed;

async function read(path) {
  const token = sessionStorage.token;
  const response = await fetch(path, { headers: { Authorization: `Bearer ${encodeURIComponent(token)}` }, signal: AbortSignal.timeout(patience) })
    .catch((error) => {
      throw new Error(error.name === 'TimeoutError' ? `There was no answer in ${patience / 1000} s.` : '`requorum console` has stopped, or is out of reach.');
    });
  if (response.ok) return response.json();
  const why = await response.text();
  if (response.status === 401 && token === sessionStorage.token) askForToken(why);
  throw new Error(why);
}

function askForToken(why) {
  sessionStorage.removeItem('token');
  byId('login-error').textContent = why;
  byId('login').hidden = false;
  byId('fleet').hidden = byId('trouble').hidden = true;
  byId('token').focus();
}

function redrawMap() {
  showMap(latest, chosen(), byId('filter').value);
  showMatches(clusters, byId('filter').value);
}

// reveal scrolls to a cluster, since on a narrow screen it is far below the map. What is above it can still grow,
// so it is kept in view until the person scrolls.
let revealedAt = 0;
function reveal(name) {
  if ((name === revealed && scrollY !== revealedAt) || byId('fleet').hidden) return;
  revealed = name;
  const { top } = byId('cluster').getBoundingClientRect();
  if (top < 0 || top >= innerHeight / 2) byId('cluster').scrollIntoView();
  revealedAt = scrollY;
}

async function refreshFleet() {
  try {
    const status = await read('api/status');
    latest = status;
    clusters = status.clusters ??= [];
    byId('login').hidden = byId('trouble').hidden = true;
    byId('fleet').hidden = false;
    byId('fleet').classList.remove('stale');
    showFleet(status);
    showChart(status);
    redrawMap();
  } catch (error) {
    // An old picture must not pass for the present.
    byId('trouble').textContent = `The fleet can't be read, so anything below is out of date. Still trying.\n${error.message}`;
    byId('trouble').hidden = !sessionStorage.token;
    byId('fleet').classList.add('stale');
  }
}

async function refreshCluster() {
  const name = chosen();
  if (!name) return showNoCluster('Choose a cluster on the map to see its evidence and history.');
  try {
    const explanation = await read(`api/clusters/${encodeURIComponent(name)}`);
    if (name !== chosen()) return;
    showCluster(explanation);
    reveal(name);
  } catch (error) {
    if (name !== chosen()) return;
    const unmoved = scrollY === revealedAt;
    showNoCluster(`${name} can't be read: ${error.message}`);
    if (unmoved) revealedAt = scrollY; // a shorter page moves by itself
  }
}

// The past stays true while it can't be read, and refreshFleet says what is wrong.
const refreshIncidents = () => read('api/incidents').then((incidents) => showIncidents(incidents ?? []), () => {});

async function keep(refresh, every) {
  if (sessionStorage.token && !document.hidden) await refresh();
  setTimeout(keep, every, refresh, every);
}

function logIn(token) {
  sessionStorage.token = token.trim();
  byId('login').hidden = true; // until the token is refused
  refreshFleet().then(refreshCluster).then(refreshIncidents);
}

// The link's token is in the fragment, which no server sees, and it leaves the history at once.
function takeTokenFromLink() {
  const token = fragment().get('token');
  if (!token) return;
  history.replaceState(null, '', location.pathname + (chosen() ? address(chosen()) : ''));
  logIn(token);
}

byId('login').addEventListener('submit', (event) => {
  event.preventDefault();
  logIn(byId('token').value);
  byId('token').value = '';
});
byId('filter').addEventListener('input', redrawMap);
byId('filter').addEventListener('keydown', (event) => {
  const first = event.key === 'Enter' && search(clusters, byId('filter').value)[0];
  if (first) location.hash = address(first.name);
});
// A link to the cluster that is chosen already changes no address.
addEventListener('click', (event) => {
  if (!chosen() || event.target.closest('a')?.hash !== address(chosen())) return;
  revealed = undefined;
  reveal(chosen());
});
addEventListener('hashchange', () => {
  takeTokenFromLink();
  redrawMap();
  if (chosen()) showNoCluster(`Looking at ${chosen()}…`);
  refreshCluster();
});

takeTokenFromLink();
if (!sessionStorage.token) askForToken('');
keep(refreshFleet, fleetEvery);
keep(refreshCluster, clusterEvery);
keep(refreshIncidents, incidentsEvery);
