# An incident that had merged into an unheard region's id neither escalated nor took an action

**Found by** the independent check of the clients.

**How it showed.** A desk was cut off from one region, into whose id a neighbor merged its incident. The
alarm never escalated, an acknowledgement got 200 and changed nothing, and the present source read
`signal_lost`.

**Cause.** The board rebuilt only ids that had a sighting of their own, and the survivor had none.

**Fix.** The index also contains the ids that a merge names. The incident is `active` until the desk hears
the survivor's region.

**Cost.** It cannot be closed at that desk until then.

**Test.** `test_an_incident_that_merged_into_an_unheard_regions_id_escalates_and_takes_actions`.
