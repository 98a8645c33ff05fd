# A node of 0.9.0 refuses a seal that is restored, and all later grants are lost

**Found by** a model testing a disaster in the middle of an upgrade.

**Symptom.** A restore called a sound backup damaged, and left out a quarter of the orders. Tablets that brought the members back listed them as refused.

**Cause.** Such a node takes a seal from its co-owners, but calls an offered one invalid. The command and the device took that as final.

**Fix.** Both go to the next owner. If all three are old, the restore fails and says to upgrade, and the device waits. Signing no seal beside an old node would not help, since a backup can be restored anywhere.

**Test.** The cases in `half_upgraded.py`.
