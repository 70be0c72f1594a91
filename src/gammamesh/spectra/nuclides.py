"""The library: what each source emits, its class, and how common it is.

Lines are `keV:photons per 100 decays`, rounded from the UKAEA decay library of 2012, with lines
within 2.5% merged. A weak line is listed if a shield can make it the strongest.
"""

from typing import Literal, NamedTuple

import numpy as np

from gammamesh.spectra.physics import ENERGIES_KEV, LOG_STEP, compute_line_flux
from gammamesh.spectra.result import SourceClass
from gammamesh.spectra.spectrum import FloatArray

LINES = {
    "Tc-99m": "141:89",
    "Mo-99": "141:89 181:6 366:1.2 740:12 778:4.3 823:0.13 961:0.1",
    "F-18": "511:193",
    "I-131": "30:4.4 80:2.6 284:6.1 364:81 503:0.36 637:7.5 723:1.8",
    "I-123": "31:16 159:83 346:0.13 440:0.42 505:0.27 531:1.7 624:0.08 736:0.06 784:0.06",
    "Tl-201": "70:75 80:21 135:2.7 167:10 440:0.2",
    "Ga-67": "93:42 185:21 209:2.4 300:17 394:4.6 494:0.07 794:0.05 888:0.15",
    "In-111": "171:91 245:94",
    "Lu-177": "55:4.4 63:1.2 113:6.2 208:10 250:0.2 321:0.22",
    "Xe-133": "31:38 35:8.8 81:38 161:0.066 303:0.006",
    "Sm-153": "41:48 47:12 70:4.7 103:29 173:0.074 463:0.015 533:0.12 605:0.05",
    "Ra-223": "83:41 96:12 122:1.2 144:3.7 154:6 270:24 324:3.8 338:2.8 351:13 403:10 427:1.7 "
    "445:1.3 704:0.5 766:0.7 832:3.8",
    "K-40": "1461:10.7",
    "Ra-226": "47:4.2 84:0.5 95:0.14 186:3.5",
    "radon progeny": "53:1.1 76:19 87:5.2 242:7.2 295:18 352:35 484:0.8 609:47 665:1.6 711:1 "
    "775:6.3 815:2.2 934:3.2 1120:16 1156:1.8 1238:6.1 1283:1.6 1391:8.8 1518:3 1590:1.4 1664:1.4 "
    "1759:19 1849:2.9 2117:1.4 2204:5.3 2295:0.4 2448:1.6",
    "Ac-228": "91:6 100:1.3 106:2.3 129:2.4 209:4 270:3.5 328:3.3 338:11.5 410:2.1 463:4.4 564:1.3 "
    "766:2.6 794:4.9 836:3.2 911:27 968:22 1247:0.7 1458:1 1498:1.5 1588:4.5 1635:2.4",
    "Th-228": "76:30 86:9.5 239:48 277:2.3 300:3.2 511:8.2 583:30.5 727:6.7 785:1.1 861:4.5 "
    "1078:0.6 1621:1.5 2615:36",
    "Cs-137": "32:6.9 662:85",
    "Cs-134": "475:1.5 567:24 605:98 796:94 1039:1 1168:1.8 1365:3",
    "Co-60": "1173:100 1332:100",
    "Co-57": "122:86 136:11 692:0.16",
    "Co-58": "511:30 811:99 864:0.7 1675:0.5",
    "Co-56": "511:39 847:100 1038:14 1238:67 1360:4.4 1773:16 2029:11 2599:17 3244:12",
    "Ir-192": "65:11 76:3 205:3.8 296:29 308:30 317:83 468:48 485:3.6 589:4.5 608:14 885:0.3 "
    "1061:0.05",
    "Se-75": "66:1.1 97:3.4 121:17 136:59 199:1.5 265:59 280:25 304:1.3 401:11 572:0.04",
    "Ba-133": "31:99 35:23 53:2.1 81:36 161:0.6 276:7.2 303:18 356:62 384:8.9",
    "Am-241": "33:0.12 43:0.1 60:36 101:0.047 125:0.0052 147:5.2e-4 169:1.8e-4 208:7.8e-4 "
    "333:8.1e-4 372:4.1e-4 420:6e-5 619:6e-5 662:4e-4 723:2.1e-4",
    "Eu-152": "40:59 46:15 122:28 245:7.6 344:27 411:2.2 444:3.1 684:1.5 779:13 867:4.2 964:15 "
    "1100:25 1213:1.4 1299:1.7 1408:21",
    "Eu-154": "43:21 49:5 123:40 248:6.9 590:5.9 691:1.9 723:20 757:4.5 874:13 1001:28 1274:36 "
    "1495:0.7 1596:1.8",
    "Eu-155": "43:20 49:4.8 60:1.2 87:31 105:21 146:0.05",
    "Na-22": "511:180 1275:100",
    "Na-24": "1369:100 2754:100",
    "Mn-54": "835:100",
    "Zn-65": "511:2.8 1116:51",
    "Y-88": "898:94 1836:99 2734:0.6",
    "Cd-109": "88:3.6",
    "Ce-139": "33:65 38:15 166:80",
    "Ce-144": "36:6.9 41:2 80:1.1 134:11 697:1.3 1489:0.28 2186:0.7",
    "Sb-124": "603:98 646:7.5 720:15 969:2 1366:4.2 1691:48 2091:5.6",
    "Sb-125": "31:9 35:4.5 176:7.1 380:1.5 428:30 463:11 602:23 636:11 671:1.8",
    "Sc-46": "889:100 1121:100",
    "Fe-59": "143:1 192:2.9 1099:57 1292:43",
    "Au-198": "70:2.2 412:96 676:0.8 1088:0.16",
    "Yb-169": "50:150 58:39 63:44 110:17 131:11 177:22 198:36 261:1.7 308:10",
    "Tm-170": "52:2.7 59:0.7 84:2.5",
    "Gd-153": "41:98 47:25 70:2.4 97:29 103:21 173:0.036",
    "Hg-203": "72:10 83:2.8 279:81",
    "Sn-113": "255:2.1 392:65",
    "Bi-207": "74:62 85:17 570:98 1064:74 1770:6.9",
    "Ag-110m": "447:3.7 621:3 658:94 681:17 707:17 744:4.7 764:22 818:7.3 885:74 937:35 1384:25 "
    "1498:17",
    "Ho-166m": "49:31 56:8 81:12 184:74 280:31 411:12 530:9.5 571:5.6 671:5.5 712:56 752:13 "
    "813:68 951:2.8 1241:0.8 1414:1",
    "Ru-103": "497:91 557:0.9 610:5.9",
    "Ru-106": "512:20 621:11 874:0.4 1051:1.5 1128:0.4 1562:0.15",
    "Zr-95": "724:44 762:154",
    "La-140": "329:21 433:2.9 487:46 752:4.3 816:23 868:5.5 924:9.6 1596:95 2522:3.6",
    "Br-82": "221:2.3 554:71 619:45 698:28 777:84 828:24 1044:27 1317:27 1475:16",
    "Ta-182": "59:29 68:49 100:14 152:7.4 222:11 264:3.5 1002:2 1121:35 1189:16 1224:38 1273:3.5",
    "Lu-176": "55:27 63:7.1 88:15 202:78 307:94",
    "neutron capture": "478:20 511:30 847:15 2223:35",
    "U-235": "84:8 92:11 107:4.6 144:11 163:5.3 186:57 205:6.1 221:0.15 243:0.13 277:0.05 "
    "346:0.07 388:0.04",
    "U-238": "63:3.7 93:5.2 98:0.4 113:0.35 258:0.07 569:0.02 698:0.04 743:0.12 767:0.33 790:0.07 "
    "883:0.08 936:0.07 1001:0.85 1193:0.016 1435:0.02 1530:0.03 1745:0.033 1850:0.043 1920:0.01",
    "U-237": "60:34 99:44 115:12 165:1.9 208:22 268:0.7 333:1.3 370:0.15",
    "U-233": "42:0.066 54:0.019 94:0.044 119:0.01 146:0.009 165:0.007 217:0.006 246:0.0055 "
    "291:0.008 318:0.011 366:8e-4 440:0.03",
    "Pu-239": "39:0.01 52:0.027 57:0.0011 68:6.7e-4 78:5.5e-4 97:0.0069 113:0.0028 129:0.0063 "
    "145:4.6e-4 161:1.3e-4 172:1.1e-4 192:1.9e-4 204:5.7e-4 255:8e-5 297:5e-5 322:1.2e-4 "
    "333:6.1e-4 345:6.2e-4 376:0.0022 393:5.6e-4 414:0.0016 451:2e-4 648:4.9e-5 767:1.6e-5",
    "Pu-238": "43:0.04 100:0.0075 153:9.4e-4 201:4.1e-6 743:5.2e-6 769:2.6e-5 870:3e-6 999:2e-6",
    "Np-237": "75:1.3 87:14 96:34 110:10 143:0.45 195:0.34 213:0.22 300:6.7 312:39 341:4.5 "
    "375:0.7 399:1.4 416:1.7",
    "Cf-249": "107:4.7 253:2.8 333:16 388:66",
}
BETA_SPECTRA = {
    "U-238": (2270, 0.06),
    "K-40": (1310, 0.006),
    "Ac-228": (2080, 0.02),
    "Sr-90": (2280, 0.02),
    "Tm-170": (970, 0.02),
    "Ce-144": (3000, 0.03),
    "Ru-106": (3540, 0.03),
}
"""Bremsstrahlung: (the endpoint in keV, photons per decay and per e-fold at low energies)."""
X_RAY_TUBES = {f"tube {kilovolts}": kilovolts for kilovolts in (120, 180, 300, 450, 3500)}
UNLISTED_LINES_KEV = np.geomspace(90, 2900, 36)
"""Stand for nuclides outside the library. The variants of gain fill the gaps between them."""


class Source(NamedTuple):
    """`activities` are relative. `weight` is its prior probability relative to its class's others.

    `metal_g_cm2` is the thickness of a body of heavy metal that absorbs its own photons.
    """

    name: str
    source_class: SourceClass
    weight: float
    activities: dict[str, float]
    metal_g_cm2: int = 0
    metal: Literal["uranium", "tungsten"] = "uranium"

    @property
    def has_radon(self) -> bool:
        return "radon progeny" in self.activities

    def compute_emission(self) -> FloatArray:
        parts = [activity * _compute_emission(name) for name, activity in self.activities.items()]
        return np.asarray(np.sum(parts, axis=0), np.float64)


def _compute_emission(name: str) -> FloatArray:
    """Return photons per decay. A continuum has no absolute scale unless it is a beta's."""
    if name.startswith("line "):
        return compute_line_flux([(float(name.split()[1]), 1)])
    if name in X_RAY_TUBES:
        return np.maximum(1 - ENERGIES_KEV / X_RAY_TUBES[name], 0) * LOG_STEP
    if name == "fission":
        return ENERGIES_KEV / 900 * np.exp(-ENERGIES_KEV / 900) * LOG_STEP
    lines = [line.split(":") for line in LINES.get(name, "").split()]
    flux = compute_line_flux([(float(energy), float(share) / 100) for energy, share in lines])
    if name in BETA_SPECTRA:
        endpoint_kev, photon_yield = BETA_SPECTRA[name]
        flux += photon_yield * np.maximum(1 - ENERGIES_KEV / endpoint_kev, 0) ** 4 * LOG_STEP
    return flux


def _list_nuclides(source_class: SourceClass, weight: float, names: str) -> list[Source]:
    return [Source(name, source_class, weight, {name: 1}) for name in names.split()]


def _mix_uranium(enrichment: float, u232_ratio: float = 0) -> dict[str, float]:
    """U-235 has 6.43 times the specific activity of U-238."""
    return {"U-235": 6.43 * enrichment, "U-238": 1 - enrichment, "Th-228": u232_ratio}


RADIUM = {"Ra-226": 1.0, "radon progeny": 1.0}
THORIUM = {"Ac-228": 1.0, "Th-228": 1.0}
WEAPONS_PLUTONIUM = {"Pu-239": 1, "Am-241": 0.15, "U-237": 6e-5, "fission": 1.5e-6}
REACTOR_PLUTONIUM = {"Pu-239": 1, "Am-241": 2.5, "U-237": 2e-3, "Pu-238": 4, "fission": 2e-5}

SOURCES = [
    *_list_nuclides(SourceClass.MEDICAL, 10, "Tc-99m F-18 I-131"),
    *_list_nuclides(SourceClass.MEDICAL, 0.6, "Tl-201 Lu-177 Ga-67 In-111 I-123"),
    *_list_nuclides(SourceClass.MEDICAL, 0.1, "Mo-99 Xe-133 Sm-153 Ra-223"),
    Source("K-40", SourceClass.NORM, 10, {"K-40": 1}),
    Source("Ra-226", SourceClass.NORM, 6, RADIUM),
    Source("Th-232", SourceClass.NORM, 4, THORIUM),
    Source("Th-232", SourceClass.NORM, 2, THORIUM, 2),
    Source("Th-232", SourceClass.NORM, 2, THORIUM, 16),
    Source("Th-232", SourceClass.NORM, 1, THORIUM, 4, "tungsten"),  # Welding rods.
    Source("radon progeny", SourceClass.NORM, 4, {"radon progeny": 1}),
    Source("rock or ceramics", SourceClass.NORM, 3, {"K-40": 12, **RADIUM, **THORIUM}),
    *_list_nuclides(SourceClass.INDUSTRIAL, 10, "Cs-137 Co-60 Ir-192 Am-241 Ba-133"),
    *_list_nuclides(SourceClass.INDUSTRIAL, 4, "Se-75 Co-57 Eu-152 Na-22 Sr-90"),
    *_list_nuclides(
        SourceClass.INDUSTRIAL,
        0.3,
        "Cs-134 Co-58 Co-56 Eu-154 Eu-155 Na-24 Mn-54 Zn-65 Y-88 Cd-109 Ce-139 Ce-144 Sb-124 "
        "Sb-125 Sc-46 Fe-59 Au-198 Yb-169 Tm-170 Gd-153 Hg-203 Sn-113 Bi-207 Ag-110m Ho-166m "
        "Ru-103 Ru-106 Zr-95 La-140 Br-82 Ta-182 Lu-176 Cf-249",
    ),
    *(Source("X-ray generator", SourceClass.INDUSTRIAL, 0.4, {name: 1}) for name in X_RAY_TUBES),
    Source("neutron source", SourceClass.INDUSTRIAL, 0.5, {"fission": 1, "neutron capture": 0.1}),
    Source("neutron source", SourceClass.INDUSTRIAL, 0.5, {"fission": 1, "neutron capture": 1}),
    Source("U-235", SourceClass.SPECIAL, 3, _mix_uranium(0.93), 1),
    Source("U-235", SourceClass.SPECIAL, 5, _mix_uranium(0.93), 32),
    Source("U-235", SourceClass.SPECIAL, 3, _mix_uranium(0.93, 0.006), 32),
    *(Source("U-235", SourceClass.SPECIAL, 3, _mix_uranium(e), 32) for e in (0.4, 0.15, 0.06)),
    Source("U-235", SourceClass.SPECIAL, 3, _mix_uranium(0.025), 32),
    Source("U-235", SourceClass.SPECIAL, 2, _mix_uranium(0.04), 1),
    Source("U-238", SourceClass.SPECIAL, 4, _mix_uranium(0.005), 32),
    Source("U-238", SourceClass.SPECIAL, 2, _mix_uranium(0.005), 1),
    Source("Pu-239", SourceClass.SPECIAL, 4, {"Pu-239": 1}, 1),
    Source("Pu-239", SourceClass.SPECIAL, 4, WEAPONS_PLUTONIUM, 1),
    Source("Pu-239", SourceClass.SPECIAL, 5, WEAPONS_PLUTONIUM, 32),
    Source("Pu-239", SourceClass.SPECIAL, 3, WEAPONS_PLUTONIUM | {"fission": 3e-7}, 32),
    Source("Pu-239", SourceClass.SPECIAL, 4, REACTOR_PLUTONIUM, 32),
    Source("Pu-238", SourceClass.SPECIAL, 1, {"Pu-238": 1, "fission": 1e-7}, 1),
    Source("Np-237", SourceClass.SPECIAL, 3, {"Np-237": 1}, 1),
    Source("U-233", SourceClass.SPECIAL, 1, {"U-233": 1, "Th-228": 0.005}, 32),
    # It is most of natural thorium's spectrum, and also a sign of U-232.
    Source("Th-228", SourceClass.UNKNOWN, 3, {"Th-228": 1}),
    *(
        Source("an unlisted nuclide", SourceClass.UNKNOWN, 1, {f"line {energy_kev:.0f}": 1})
        for energy_kev in UNLISTED_LINES_KEV
    ),
]
CLASS_PRIORS = {
    SourceClass.NORM: 0.31,
    SourceClass.MEDICAL: 0.25,
    SourceClass.UNKNOWN: 0.02,
    SourceClass.INDUSTRIAL: 0.27,
    SourceClass.SPECIAL: 0.15,
}
"""Threats are far rarer than this, but missing one costs far more than a wrong suspicion."""
