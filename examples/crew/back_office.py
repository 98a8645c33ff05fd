"""What the back office's programs have in common."""

from datetime import timedelta

import instep

TYPES = {"work_order", "sign_off"}
WAIT = timedelta(minutes=10)


def join(device: instep.Device, space_id: str) -> instep.Space:
    """Adds the back office's types to the selection. To name only those would drop the device's other content."""
    if space_id not in device.spaces():
        return device.join(space_id, sorted(TYPES))
    space = device.space(space_id)
    status = space.status()
    if status.types is not None and (missing := sorted(TYPES.difference(status.types))):
        space.select([*status.types, *missing], [name for name in status.on_demand if name not in TYPES])
    return space
