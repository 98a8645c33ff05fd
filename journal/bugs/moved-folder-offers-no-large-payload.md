# A moved folder offers no large payload

**Found by** a model testing the device.

**Symptom.** A running device's folder was moved. Its small writes were saved, and a photo and its caption never were.

**Cause.** An upload opened its file by path, and every call by path fails once the folder is not where it was.

**Fix.** The folder's lock keeps the folder open too, and an upload falls back on opening its file from there, only to read. So does an app's read, which was at first overlooked, and gave 500.

**Cost.** One more descriptor for each folder. A folder that is removed takes its payloads with it, as before.

**Test.** `folder::a_device_whose_folder_is_moved…` in `crates/device`.
