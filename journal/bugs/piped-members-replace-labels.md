# A piped list of members replaces their labels

**Found by** a model testing what an operator is told.

**Symptom.** After `space members | space grant --from -`, each label was "writer".

**Cause.** One prints `ID ROLE # LABEL`, and the other reads `ID LABEL # COMMENT`.

**Fix.** A line in just the form of `space members` gives no label. Changing that form would have broken scripts, and taking the comment for the label would publish private notes.

**Cost.** A label that is a role needs a comma before it.

**Test.** `a_list_of_members_gives_no_labels`, and the case `watching/list_of_members_given…`.
