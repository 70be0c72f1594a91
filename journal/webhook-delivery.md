# Webhook delivery has a model of its receiver

## Problem

Each incident had its own retry loop, which any new notice woke, and sent its notices strictly in order with a fixed 10 s timeout.

- A receiver that answered 200 after 12 s got `opened` six times, and never the escalation or the Threat.
- A receiver that answered 429 with `Retry-After: 120` got 187 requests in 9 s while 21 incidents opened.
- An all-clear that was in transit could follow the other desk's alarm, and stay the last notice while its desk had no radio.
- An acceptance after an all-clear changed nothing in the notice's summary, so the receiver's last state stayed `active`.

## Backoff

Only the chosen option was built. The others fail on the histories given.

| Option | Result |
|---|---|
| A loop for each incident (0.4.0) | The 187 requests. Trying incidents in turn, before that, put retries 56 s apart with four incidents. |
| One deadline for all requests | One notice that the receiver always refuses drives the interval to 30 s, and a new Threat then waits for it. |
| One probe for each interval | With n incidents, each is retried every 30 n seconds. If the probe is always the most urgent notice, a refused one starves the rest. |
| Rounds (chosen) | Failed notices are retried together, and a first attempt waits only if the receiver asked for a pause. |

In the model of `tests/desk/test_delivery_schedule.py`, the 429 receiver gets 1 request in 120 s. With 503, the first incident is tried at
0, 1, 3, 7, 15 and 31 s, whether or not 20 more open. After a pause the limit of concurrent requests starts at 1 and grows by 1 with each
answer, so a rate limit does not cost one refused request for each incident. `Retry-After` is limited to 5 minutes: a header of a day would withhold a Threat for a day.
There is no jitter, because a site has two senders.

A timeout does not reduce the limit. So a receiver that serves one request at a time, and needs longer for all open incidents than the
timeout, gets repeats. `webhook_timeout_s` is for that.

## Order within an incident

| Option | Result |
|---|---|
| Strict order with a longer timeout | The same fault at 31 s, and with any notice that is always refused. |
| Drop the notices that a newer one has overtaken | It breaks the [argument for the keys](notice-keys.md): the other desk delivers the dropped notice later, and its copy of the newer one is dropped as a repeat. |
| Overtake after 2 s, deliver the old one too, and then repeat the state (chosen) | Nothing is lost, and the last notice is current. It costs one `updated` for each reordering. |

An overtaken all-clear is the exception: it is known to be false, so it is discarded. The withdrawal of an undelivered all-clear
therefore has a key of its own on each desk, and can page twice.

**Wrong guess.** That the order of two answers is the order of processing. A test released both requests at once, and the receiver ended on
the old notice. Answers within 0.5 s of each other now count as reordered.

## Order between desks

A lock between the desks would let a dead one delay alarms. A request to the peer after the send would be lost if the peer is paused.
So the desk stores a `late_all_clear` record, only if a peer is ahead or does not answer, and the peer repeats its alarm when it copies that.
A desk that reaches neither the region nor its peer cannot know of the alarm, and its all-clear stands until one link returns.

## Passwords

`user:password@` is split off before any use, so no library error, log line or digest has it, and a new password is not a new receiver.
`--peer` and `--url` refuse it, since it would replace the bearer token. `tile_url` refuses it, since every console gets that URL.
No message quotes a URL any more: Python's own error for `https://a:b/c@host` has the start of the password as "the port".

## Tests

`tests/desk/test_delivery.py`, `test_delivery_schedule.py` and `test_held_notifications.py`; the acceptance is in `test_notifications.py`.
