# Smaller faults of the console's pages

**Found by** an independent test of the console. The tests are in `tests/desk/console/test_pages.py`, unless one is named.

| How it showed | Cause | Fix |
|---|---|---|
| Handover omitted a patrol that had no message (UI3). | It listed only records with a text. | It lists each live dispatch, and its arrival. |
| History did not find "Natural", a dose rate or a grid position, and named an API parameter for reversed dates (UI7). | The search read only stored strings. | It also reads them as the console writes them. The page checks its dates. |
| A revoked console kept its notes readable, and asked ten times a second (UI8). | A refusal was handled as a lost connection. | It hides the data, and asks every 2 s. It cannot stop, because a desk with an empty disk refuses a valid login for a while. |
| A closed item of a stuck detector was followed by another (UI10). | The fault stays listed for 10 minutes after its quarantine, and only faults of the level were excused. | The same fault opens an item only if it is listed for longer. Excusing it for good would hide one that goes on without a quarantine. `test_the_listing_after_a_quarantine_opens_an_item_only_if_it_lasts`. |
| An item that closed by itself took no finding (UI11). | Only open items had a form. | History has one for each item without an operator's finding. |
| A reopened Health page showed old figures (UI13). | The cache returned its last value during a load. | It drops an outdated value that no view has used for 5 s. |
| Health named healthy nodes after a failover or a desk's start (UI13). | A node without a report counted as impaired, but a desk polls only the leader, and has asked nobody when it starts. | Silence counts only without a leader, and after a start only once the region is overdue. A dead node is named with the new leader's first report. |
| In a low window, Show put the marker below the screen (UI14). | The map is as high as the window, and centered the point in all of it. | It centers the point in the visible part. A label that does not fit its region is shortened, not squeezed. Locate still marks no detector. |
| A region without any detector said that half were silent (UI15). | The reason means half or more. | The text says that. Health has the count. |
| A report with six records took two pages (UI25). | The isotope plot had the page's width. | It is 75 mm wide. |

**Not fixed (UI5).** With the shared token, a sign-out does not end a tab that signed in by itself at another host name. A cookie identifies the browser, and browsers keep cookies apart by host.
Ending all sessions of the token would silence other rooms. A visit to the other desk during the sign-out would find the cookie, but fails while that desk is down. That tab loses the name, and personal logins end everywhere.
