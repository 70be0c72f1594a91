"""The configuration file's schema, one module per TOML table."""

from gammamesh.model.config.desk import DeskConfig
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.config.planner import PlannerConfig
from gammamesh.model.config.radio import RadioConfig
from gammamesh.model.config.section import Section
from gammamesh.model.config.storage import StorageConfig


class Config(Section, frozen=True):
    detection: DetectionConfig = DetectionConfig()
    planner: PlannerConfig = PlannerConfig()
    radio: RadioConfig = RadioConfig()
    storage: StorageConfig = StorageConfig()
    desk: DeskConfig = DeskConfig()
