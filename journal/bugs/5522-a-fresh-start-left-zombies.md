# A node that started afresh left zombies, and lost its name

- Bug: public-8
- Found by: an independent test of the public interfaces
- Test: `TestAReplacedProcessKeepsItsNameAndReapsItsChildren`

**How it showed.** After 18 s of failing syncs, a node had dead children that it never reaped, and `ps` called it `exe`.

**Cause.** It replaces itself through `/proc/self/exe`, after which the kernel names it. Its tasks' guards stay its children, but it waited only for those that it found alive.

**Fix.** The name is passed on in a variable. The new program lists its children before it starts any, and reaps each as it ends.

**Options.** Executing the program's path would keep the name, but would upgrade a node whose file has been replaced. Waiting for any child would take the exit helper and new guards from their owners.

**Cost.** One look a second at each inherited child that is left.
