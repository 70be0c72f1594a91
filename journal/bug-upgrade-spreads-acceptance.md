# Upgrading a desk closed a live alarm

**Found by** an independent check of the operator's tools.

**How it showed.** Under 2287582, one region's unverified circle was accepted beside an alarm of its neighbor. Once the desk was
upgraded, that alarm closed as "Accepted as background", with an AllClear, and both regions were `clear` over a 12 cps source.

**Cause.** A regression: desks now send an acceptance to every region that can see its circle, and did so with stored ones too.
Those name no incident and no limit, so they cover any source in the circle.

**Fix.** Other regions get only the revocation of such an acceptance. A split-off region needs no more, since it inherits the acceptance.
A node of the release drops the limit of a new acceptance of a circle, with the same effect. A desk now revokes one that is logged so.

**Cost.** A neighbor treats that source as it did under the release. A circle that is accepted during the upgrade must be accepted again.

**Test.** `tests/desk/test_released_acceptances.py`.
