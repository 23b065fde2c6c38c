# Containers deleted each other's witnesses

**Found by** an independent, model-run test of operations, with mount namespaces in place of containers.

**Symptom.** After a second container had started on a machine, a restart of the first counted as a reboot, and two of three members did not serve.

**Cause.** The manual's `docker run` gave every container the same witness directory. A start removes each witness whose token is not at its recorded path, and that path is
in another container's `/data`.

**Fix.** The command gives each container its own `--witness-dir`. The removal stays, because it also invalidates the witness of a replaced disk.

**Cost.** The first start with a new directory counts as a reboot.

**Test.** None in the repository. The test's script passes with separate directories.
