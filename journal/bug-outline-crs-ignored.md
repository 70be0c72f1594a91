# Outlines in another projection were ignored

- **Found by:** an independent check of the operator's tools.
- **Symptom:** Site and outlines were both in Web Mercator. Water over half the site gave `excluded_m2` 0, with no note.
- **Cause:** `read_outlines` ignored the GeoJSON member `crs`, and took all but degrees for site metres.
- **Fix:** On a site with a coordinate system, it converts from the stated one. Metres without a `crs` are still site metres.
- **What failed:** The first version refused a plain string and `CRS:84`, as an independent check showed.
- **Cost:** A file in metres that states an unknown system is refused.
- **Test:** `tests/desk/test_outline_crs.py`.
