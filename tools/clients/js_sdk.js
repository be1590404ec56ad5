// One person on unchanged matrix-js-sdk. run.py starts it, and answers its message as a user of Synapse.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import * as sdk from "matrix-js-sdk";
import { logger } from "matrix-js-sdk/lib/logger.js";

const [baseUrl, token, alias, synapseUser, basis] = process.argv.slice(2);
const [username, password] = ["jess", "correct horse"];
logger.disableAll();

async function until(what, condition) {
  while (!condition()) await sleep(20);
  console.log("ok:", what);
}

const nobody = sdk.createClient({ baseUrl, logger });
const stage = (auth) => nobody.registerRequest({ username, password, auth, inhibit_login: true });
const { session } = await stage().catch((error) => error.data);
await assert.rejects(stage({ type: "m.login.registration_token", token, session }), { httpStatus: 401 });
await stage({ type: "m.login.dummy", session });
const identifier = { type: "m.id.user", user: username };
const login = await nobody.loginRequest({ type: "m.login.password", identifier, password });

const { access_token: accessToken, user_id: userId, device_id: deviceId } = login;
const client = sdk.createClient({ baseUrl, accessToken, userId, deviceId, logger, timelineSupport: true });
await client.startClient({ lazyLoadMembers: true, initialSyncLimit: 2 });
await until("matrix-js-sdk syncs", () => client.isInitialSyncComplete());
const { roomId } = await client.joinRoom(alias);
await until("it sees the room", () => client.getRoom(roomId)?.name === "Home");
const room = client.getRoom(roomId);
const events = () => room.getLiveTimeline().getEvents();
const withBody = (body) => events().filter((event) => event.getContent().body === body);

await room.loadMembersIfNeeded();
const people = room.getJoinedMembers().filter((member) => !member.userId.startsWith("@roomstate:"));
assert.deepEqual(people.map((member) => member.name).sort(), ["Ada", "Bob", "Sam", "jess"]);
assert.equal(room.getAccountData("org.roomstate.status").getContent().join.basis, basis);

await client.sendTextMessage(roomId, "hello from the js-sdk");
await until("it hears Synapse's user", () => withBody("hello, js-sdk")[0]?.getSender() === synapseUser);
assert.deepEqual(withBody("hello from the js-sdk").map((event) => event.status), [null]);

while (room.oldState.paginationToken) await client.scrollback(room, 5);
assert.equal(events()[0].getType(), "m.room.create");
assert.equal(withBody(`hello from ${synapseUser}`).length, 1);

await client.leave(roomId);
await until("it has left", () => room.getMyMembership() === "leave");
await client.logout(true);
process.exit(0);
