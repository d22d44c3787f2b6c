"""A warning about a scenario, and the topics in the order in which they are shown."""

from dataclasses import dataclass

DOUBTFUL_UNIT, SETTING, FIGHTING_CAPACITOR = "doubtful unit", "feeder setting", "capacitor fights the fleet"
CAPACITY, CONFLICT = "too little capacity", "high and low together"
SLOW_RADIO, BUSY_RADIO, SLOW_INVERTERS = "slow radio", "busy radio", "slow inverters"
UNSEEN, ISLANDS, IDLE_MEMBER, IDLE_EVENT = "unseen bus", "partitioned radio", "idle member", "idle event"
PARTED_ZONE, LOST_SUN = "split by source", "customers lose PV energy"
TRANSFER, REENTRY = "after a transfer", "slow re-entry"
TOPICS = (
    DOUBTFUL_UNIT,
    PARTED_ZONE,
    SETTING,
    FIGHTING_CAPACITOR,
    CAPACITY,
    LOST_SUN,
    CONFLICT,
    SLOW_RADIO,
    BUSY_RADIO,
    SLOW_INVERTERS,
    UNSEEN,
    ISLANDS,
    TRANSFER,
    REENTRY,
    IDLE_MEMBER,
    IDLE_EVENT,
)


@dataclass(frozen=True)
class Concern:
    topic: str
    about: str  # a zone, an event or a piece of equipment
    text: str
    severity: float = 0.0  # ranks the concerns of one topic
    bus: str | None = None

    def __str__(self) -> str:
        return f"{self.topic}: {self.about}: {self.text}"
