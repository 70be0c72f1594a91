# The console said "There is no region undefined"

- **Found by:** an independent check of the clients.
- **Symptom:** The typed address `#/region` showed that text. `#/incident` and `#/report` requested the incident `undefined`.
- **Cause:** The router did not know which views need an id.
- **Fix:** Without its id, such a view is an unknown address, and shows the map.
- **Test:** `test_an_address_without_its_id_shows_the_queue` in `tests/desk/console/test_queue.py`.
