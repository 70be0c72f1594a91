# A sign-out is a record on the desks

## The problem

The token and the operator's name lived in each tab's `sessionStorage`, and a sign-out was a message between tabs. Each fix added a
route for that message: a broadcast channel, links between windows, a counter in `localStorage`, and a popup at the other desk's origin
with a timeout of 3 s and then 15 s. Two cases remained, and both stored a note under the wrong name. The other desk was down during
the sign-out, so the popup never loaded. Or a reload had cut the link between two windows before the name changed.

## Options

| Option | Result |
|---|---|
| More relays | No page can run at the origin of a desk that is down. |
| A replicated record for each sign-in | Not built: a desk that is cut off, or has a full disk, would refuse the link to the other desk when it is needed most. |
| Keep the token in the tab, and send a session id beside it | Not built: the tab would still hold a valid token after the sign-out. |
| Identify a browser by its address and user agent | Not built: behind a proxy, one sign-out would silence every console. |
| **Signed session tokens; records only for a sign-out and a name** | Chosen. Any desk verifies a session without having seen it. |

A session has a generation, which is the number of earlier sign-outs, so its validity depends on no clock.

## What a sign-out ends

Two origins share no storage, so the desks cannot tell that two sign-ins were made in one browser. A login therefore ends everywhere.
A console in another browser then sounds as if disconnected, so that a sign-out on a phone cannot silence the night desk unnoticed.
A shared token's sign-out must not end all consoles. It ends one browser id, which a cookie and the link to the other desk carry, and
makes the person's name lapse everywhere. The popup had also reached a separate sign-in at another host; that tab now keeps watching, without a name.

## The shared token

It could record any name that no login had, and earlier even a login's, with which it dismissed another person's notice. It now takes no
operator action once a login can act. Logins of the role `viewer` do not count, or adding one would leave nobody able to acknowledge.
Managing logins and `resume` stay, since they are the way back from a lost admin token and from a log gap.

## A cut-off desk

It cannot know of a revocation or a sign-out. Once it does, each later record of that login or session is flagged. Voiding them was
rejected: the desks would disagree with notifications that were already sent, and a voided Threat would be silenced. "Later" compares two
desks' clocks, so an action within their offset can go unflagged.

## Tests

`tests/desk/test_logins.py` and `tests/desk/console/test_sessions.py`.
