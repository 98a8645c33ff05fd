# A suspended `import` doubles every file

**Found by** a model using the commands as in the field.

**Symptom.** An `import` was suspended for 33 s while it dialled. It then went on "with what it had", made a second object of each file, and exited with 0.

**Cause.** Its 30 s without the cluster were read from the system's clock, which goes on under Ctrl-Z. `sync`, `put --wait`, `space grant` and `cluster status --wait` gave up for the same reason, and a look at the nodes reported them as down.

| option | why not, or where it is used |
|---|---|
| handle `SIGCONT` | a frozen container or a paused machine sends none |
| cap each step of a waiting loop | a step of the operator's commands can rightly take 10 s. It is used for the 30 s of `import` and `sync`, whose steps are short, since it also covers a *host* that is suspended under its client |
| a thread that ticks, and counts a gap of over 1 s as sleep | `Stopwatch`, for all other time-outs. The thread lives only as long as one of them does |

A request to a node that fails across a sleep is made again.

**Cost.** A process that gets no CPU for over a second waits that much longer than its `--timeout`.

**Test.** `commands/suspended_commands_blame_the_cluster` in `checks/bugs`.
