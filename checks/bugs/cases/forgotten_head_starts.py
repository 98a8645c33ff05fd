"""The nodes restart one by one, straight after `cluster open`."""

from cases.backups import _back_up, _open, _rebuild, _restore
from cases.riding_puts import _put
from catalogue import Seen, case
from rig import Rig
from waits import need, until, waited


@case(30)
def a_saved_sign_off_loses_its_head_start_if_the_nodes_restart(rig: Rig) -> Seen:
    """Its reader is back within ten seconds. In the control the nodes keep running."""
    rig.start()
    ada, rival, reader = rig.device("ada"), rig.device("rival"), rig.device("reader", role="reader")
    rights = ["--role", "writer", "--types", "order", "--create-only", "signoff"]
    rig.instep("space", "grant", rig.space, ada.id, rival.id, *rights, *rig.admin)
    _back_up(rig)
    rival.sync()
    rig.offline(rival)
    until(lambda: not rival.status()["connected"], "the rival is offline")
    saved = _put(ada, "WO-1", "wait=saved")
    need(saved["saved"] and not _put(rival, "WO-1")["saved"], "only the first put is saved")
    reader.sync()
    for device in (ada, reader, rival):
        device.stop()
    rig.online(rival)

    _rebuild(rig)
    need(_restore(rig).code == 0, "the restore succeeds")
    _open(rig)
    for node in [] if rig.is_control else rig.running():
        node.restart()
        rig.ready()
    rival.start()
    waited(rival.is_saved, 6)
    reader.start()
    reader.sync(30)
    by = rig.device("office").get(saved["id"])["value"]["by"]
    return by != "ada", f"the sign-off is by {by}; the reader lists {reader.status()['refused']} as refused"
