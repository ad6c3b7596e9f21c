# A start script fails if it has the JVM archive its classes, or reads only the first line of `java -version`.

Status: partly fixed. Rank C.

**Found by** a tester, a model, at `4dda90e5`.

**Cause.** [Our agent](../fixed/jvm-counts-an-hour.md) comes through `JAVA_TOOL_OPTIONS`. The JVM announces that variable, and refuses to write an archive beside an agent.

**Fixed** where a command or a variable has the flag: the app then gets no agent (`TestAJVMThatArchivesItsClassesGetsNoAgent`).

**What remains.** The node does not read scripts. One that begins with `unset JAVA_TOOL_OPTIONS` works. Giving the agent only to commands that name `java` would bring back expired values for Gradle's and Tomcat's scripts. Attaching it before the first sleep needs a signal that ends a JVM under `-Xrs`.

**What failed.** OpenJDK 17 announces `JDK_JAVA_OPTIONS` and `_JAVA_OPTIONS` too, all three also under `-XX:-DisplayVMOutput -Xlog:disable`. It ignores `.hotspotrc`, with a warning in the same place.

**Test.** `TestAStartScriptReadsJavasVersion`, expected to fail.
