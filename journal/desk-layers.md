# The desk has layers, and one function decides whether a notification waits

**Problem.** `incidents`, `mirror` and `outputs` all imported each other, and no contract covered them. The desk passed eight callbacks to the
supervisor, in which seven predicates decided whether to defer a notification. None of them could be tested without a whole desk.

**Deferral.** The announcer builds a `DeferralStatus` for each changed incident, and `find_deferral_reason` is a pure function of it.
The behavior is unchanged. A test now enumerates all 128 states of the replication, and shows that an alarm on new evidence never waits.

| Option for the status | Result |
|---|---|
| One snapshot of all regions for each pass | Not built. It reads every region twice a second, and a pass that waits for the disk would decide on old values. |
| One set of regions for every test | Not built. An alarm on old evidence would also wait for a region that only a record names. |
| Flags for the incident's regions, and for those that its records name (chosen) | Each deferred incident builds its announcement in every pass, where the predicates did so only when they needed it. |

**Layers.** The planned order was http, api, notifications, incidents, mirror, link, store. It needed one more at the bottom: the store decodes
records, histories and notifications, and its migration rebuilds histories, so those are in `types` with their pure functions.
The supervisor reads stored escalations through a protocol, and no longer imports the outbox.

**Names.** Only identifiers changed. Stored names remain: the tables `sightings` and `notices`, the fields `sighting` and `presences`, and the
record kind `lost_sighting`. A comparison of every struct's encoded field names and of `/openapi.json`, before and after, found two renamed schema
components, and one field of a message between desks that no release has sent.

| Earlier journal entries say | The code says |
|---|---|
| sighting | history (`RegionIncidentHistory`) |
| presence | interval (`ListedInterval`) |
| receipt | `ReceivedDecision` |
| notice | notification |
| board | projection (`IncidentProjection`), or `RegionStatusCache` |
| `Places` | `ReverseGeocoder` |
