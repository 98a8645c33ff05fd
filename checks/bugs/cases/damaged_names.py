"""One bad byte in a device's index makes it forget a named object, and a put then starts that object anew."""

from catalogue import Seen, case
from processes import Device, Json
from rig import Rig
from waits import need, until


def _put(device: Device, row: Json) -> Json:
    written: Json = device.ok("PUT", f"{device.base}/named/track/north", row)
    return written


def _restart_offline(rig: Rig, device: Device, written: Json) -> None:
    """Flips one bit of the object's entry in the index meanwhile, unless this is the control."""
    device.stop()
    rig.offline(device)
    if not rig.is_control:
        head = bytes.fromhex(written["change"])
        files = [file for file in device.data.glob("store/index-*/stubs-*") if head in file.read_bytes()]
        need(len(files) == 1, f"one file of the index has the object's head: {files}")
        data = bytearray(files[0].read_bytes())
        data[data.index(head)] ^= 16
        files[0].write_bytes(data)
    device.start()
    if not rig.is_control:
        until(lambda: device.get(written["id"]).get("error") == "not_held", "the damage is noticed", 30)
        until(lambda: not device.status()["index_complete"], "the entry is dropped", 30)


@case(10)
def saved_put_has_no_effect_after_one_bad_byte_in_the_index(rig: Rig) -> Seen:
    """The only device that writes has put two rows, and puts a third after the damage."""
    rig.start()
    office = rig.device("office")
    _put(office, {"speed": 120})
    track = _put(office, {"speed": 160})
    office.sync()
    office.fill("log", 3000, 4000)  # so that the index is flushed
    office.sync()
    _restart_offline(rig, office, track)
    status, answer = office.call("PUT", f"{office.base}/named/track/north", {"speed": 40})
    shown = office.get(track["id"])
    rig.online(office)
    office.sync()
    if status >= 300:
        need(answer["error"] == "not_held", f"the put is turned away for the damage: {answer}")
        _put(office, {"speed": 40})
        office.sync()
    need(not office.status()["refused"], "the put is saved")
    end = rig.device("tablet").get(track["id"])
    return end["value"] != {"speed": 40} and not end["conflicts"], (
        f"after the put of 40 the office showed {shown.get('state')} {shown.get('value')}; "
        f"once that was saved, a tablet had {end['value']} with the conflicts {end['conflicts']}"
    )
