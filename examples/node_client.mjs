// Completes one round with nothing but Node.js 18 or newer, and prints {receipt, blend}.
//
//   node examples/node_client.mjs UPLOAD.json SITE_ID CA.pem URL [URL ...]
//
// The token is in $PROTOBLEND_TOKEN. docs/api.md, "Writing a client", explains each rule.
// Unlike this example, firmware should also:
// - save its pending upload, its last blend and `cutoffTimes` (rules 4, 8 and 13);
// - ask a second node while the first is silent, instead of waiting for a timeout (rule 12);
// - accept a certificate that has not started yet, and refuse withdrawn keys (rule 13).

import { createHash } from "node:crypto";
import { once } from "node:events";
import { readFileSync, realpathSync } from "node:fs";
import https from "node:https";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { checkServerIdentity } from "node:tls";
import { fileURLToPath } from "node:url";

// A round can close at any time. These limits get past two paused nodes within 60 s of the close.
const POLL_SECONDS = 30;
const POLL_TIMEOUT_SECONDS = 40;
const CONNECT_TIMEOUT_SECONDS = 10;
const UPLOAD_TIMEOUT_SECONDS = 30;

function encodeInteger(value, sizeBytes) {
  const bytes = Buffer.alloc(sizeBytes);
  bytes.writeUIntLE(value, 0, sizeBytes);
  return bytes;
}

function encodeString(text) {
  const bytes = Buffer.from(text);
  return Buffer.concat([encodeInteger(bytes.length, 2), bytes]);
}

function encodeFloat(value) {
  const bytes = Buffer.alloc(4);
  bytes.writeFloatLE(Math.fround(value) + 0); // Adding zero turns -0 into 0.
  return bytes;
}

export function computeDigest(upload) {
  const { space, classes, sample_counts, prototypes, tags, unlabelled_mean: mean } = upload;
  const order = [...classes.keys()].sort((a, b) => classes[a] - classes[b]);
  const sortedTags = Object.entries(tags ?? {}).sort(([a], [b]) =>
    Buffer.compare(Buffer.from(a), Buffer.from(b)),
  );
  const canonical = Buffer.concat([
    Buffer.from(mean ? "PBU2" : "PBU1"),
    encodeInteger((prototypes[0] ?? mean ?? []).length, 2),
    encodeInteger(classes.length, 1),
    encodeInteger(sortedTags.length, 1),
    ...order.map((index) => encodeInteger(classes[index], 1)),
    ...order.map((index) => encodeInteger(sample_counts[index], 4)),
    ...(mean ? [encodeInteger(upload.unlabelled_count, 4)] : []),
    ...[space, ...sortedTags.flat()].map(encodeString),
    ...order.flatMap((index) => prototypes[index].map(encodeFloat)),
    ...(mean ?? []).map(encodeFloat),
  ]);
  return createHash("sha256").update(canonical).digest("hex");
}

// Returns an error for a node certificate, or one that predates the last known key rotation.
// `cutoffTimes` maps a CA's name to the highest cutoff, in Unix seconds, that it has announced,
// and "NAME/START" to the cutoff that a certificate with that revoked start time must announce.
export function checkCutoff(certificate, cutoffTimes) {
  if (/\.generation\.invalid(?:,|$)/.test(certificate.subjectaltname)) {
    return Error("the certificate is only for traffic between nodes");
  }
  const knownTime = cutoffTimes.get(certificate.issuer.CN) ?? 0;
  const startTime = Date.parse(certificate.valid_from) / 1000;
  const match = /(?:^|, )DNS:(\d{1,12})\.cutoff\.invalid(?:,|$)/.exec(certificate.subjectaltname);
  const getMinCutoff = (start) => cutoffTimes.get(`${certificate.issuer.CN}/${start}`) ?? 0;
  if (startTime < knownTime || Number(match?.[1] ?? 0) < getMinCutoff(startTime)) {
    return Error("the certificate predates the last rotation of node keys");
  }
  if (match) cutoffTimes.set(certificate.issuer.CN, Math.max(knownTime, Number(match[1])));
  const pattern = /(?:^|, )DNS:(\d{1,12})\.(\d{1,12})\.revoked\.invalid(?=,|$)/g;
  for (const [, start, time] of (certificate.subjectaltname ?? "").matchAll(pattern)) {
    const key = `${certificate.issuer.CN}/${start}`;
    cutoffTimes.set(key, Math.max(getMinCutoff(start), Number(time)));
  }
}

class SiteClient {
  constructor(siteId, token, urls, ca) {
    Object.assign(this, { siteId, token, urls });
    this.nodeIndex = Math.floor(Math.random() * urls.length);
    this.cutoffTimes = new Map();
    this.agent = new https.Agent({
      ca,
      keepAlive: true,
      maxCachedSessions: 0, // A resumed session would skip the check below.
      checkServerIdentity: (host, certificate) =>
        checkServerIdentity(host, certificate) ?? checkCutoff(certificate, this.cutoffTimes),
    });
  }

  async sendOnce(path, body, timeoutSeconds) {
    const request = https.request(new URL(path, this.urls[this.nodeIndex]), {
      agent: this.agent,
      method: body ? "PUT" : "GET",
      headers: { Authorization: `Bearer ${this.token}`, "Content-Type": "application/json" },
      signal: AbortSignal.timeout(timeoutSeconds * 1000),
    });
    request.once("socket", (socket) => {
      if (request.reusedSocket) return;
      const abort = () => request.destroy(Error("the TLS handshake timed out"));
      const timer = setTimeout(abort, CONNECT_TIMEOUT_SECONDS * 1000).unref();
      socket.once("secureConnect", () => clearTimeout(timer));
    });
    const [response] = await once(request.end(body && JSON.stringify(body)), "response");
    const { statusCode: status, headers } = response;
    if (status === 204) response.resume();
    return { status, headers, body: status === 204 ? {} : await json(response) };
  }

  // Repeats the request, moving from node to node, until `isAnswer` accepts a response.
  async sendRequest(path, isAnswer, { body, getTimeoutSeconds = () => 15 } = {}) {
    for (let retryCount = 0; ; retryCount++) {
      const response = await this.sendOnce(path, body, getTimeoutSeconds()).catch((error) => ({
        headers: {},
        body: { detail: error.message },
      }));
      if (response.status && isAnswer(response)) return response;
      const { status, body: problem } = response;
      const failure = `${path}: ${status ?? "no response"} ${problem.detail ?? ""}`;
      if (problem.code && status < 500 && status !== 408 && status !== 429) throw Error(failure);
      console.error(`retrying ${failure}`);
      if (!response.headers["protoblend-retry-here"]) {
        this.nodeIndex = (this.nodeIndex + 1) % this.urls.length;
      }
      const backoffSeconds = Math.random() * Math.min(15, 0.2 * 2 ** retryCount);
      await sleep(((Number(response.headers["retry-after"]) || 0) + backoffSeconds) * 1000);
    }
  }

  async getOpenRound() {
    const { body } = await this.sendRequest("/v1/rounds/current", ({ body }) => body.round > 0);
    this.closeTime = performance.now() / 1000 + body.seconds_until_close;
    return body.round;
  }

  // If a poll spans the scheduled close, its timeout counts from then: the node needs time to compute.
  getPollTimeoutSeconds() {
    const remainingSeconds = Math.max(0, this.closeTime - performance.now() / 1000);
    return POLL_TIMEOUT_SECONDS + (remainingSeconds <= POLL_SECONDS ? Math.ceil(remainingSeconds) : 0);
  }

  async sendUpload(upload) {
    const digest = computeDigest(upload);
    let [round, sequence] = [await this.getOpenRound(), 1];
    for (;;) {
      const expected = { site_id: this.siteId, round, sequence, digest };
      const isReceipt = (body) => Object.keys(expected).every((key) => body[key] === expected[key]);
      const { headers, body } = await this.sendRequest(
        `/v1/sites/${this.siteId}/rounds/${round}/uploads/${sequence}`,
        ({ body }) => isReceipt(body) || ["round_closed", "sequence_conflict"].includes(body.code),
        { body: upload, getTimeoutSeconds: () => UPLOAD_TIMEOUT_SECONDS },
      );
      const highestSequence = Number(headers["protoblend-highest-sequence"] ?? 0);
      if (isReceipt(body) && highestSequence <= sequence) return body;
      if (body.code === "round_closed") [round, sequence] = [await this.getOpenRound(), 1];
      else sequence = Math.max(sequence, highestSequence) + 1;
    }
  }

  async waitForBlend(round) {
    for (;;) {
      const { status, body } = await this.sendRequest(
        `/v1/sites/${this.siteId}/blend?after=${round - 1}&wait=${POLL_SECONDS}`,
        ({ status, body }) => status === 204 || (body.site_id === this.siteId && body.round >= round),
        { getTimeoutSeconds: () => this.getPollTimeoutSeconds() },
      );
      if (status === 200) return body;
    }
  }
}

if (process.argv[1] && realpathSync(process.argv[1]) === fileURLToPath(import.meta.url)) {
  const [uploadPath, siteId, caPath, ...urls] = process.argv.slice(2);
  const token = process.env.PROTOBLEND_TOKEN;
  if (!urls.length || !token) {
    console.error("usage: PROTOBLEND_TOKEN=... node_client.mjs UPLOAD.json SITE_ID CA.pem URL ...");
    process.exit(2);
  }
  const client = new SiteClient(siteId, token, urls, readFileSync(caPath));
  const receipt = await client.sendUpload(JSON.parse(readFileSync(uploadPath, "utf8")));
  console.log(JSON.stringify({ receipt, blend: await client.waitForBlend(receipt.round) }));
}
