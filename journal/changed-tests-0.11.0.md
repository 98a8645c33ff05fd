# Tests that 0.11.0 changed or removed

A test is replaced only by one as strict, or where its promise has changed by design. Somebody who did not make the change checks each row.

| test | what changed, and why | checked |
|---|---|---|
