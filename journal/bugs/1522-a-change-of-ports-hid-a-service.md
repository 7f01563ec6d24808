# An update that changed a service's ports hid all its healthy tasks

- Bug: review-1522
- Status: fixed
- What happened: As soon as an update renamed a service's first port, or put another before it, `job lookup` listed none of the tasks that the update had yet to reach.
- Test: `TestALookupFindsTheOldTasksWhileAnUpdateChangesThePorts` in `internal/jobs/scheduler/engine`
- Found by a random generator: no

## How it showed

An independent review changed `ports: http` to `ports: [admin, http]` in a service of six tasks, on real processes. The first new task failed its health check, so the update stopped there, as it should.
Five tasks were healthy, but `job lookup` exited 1 and said that none was. So one bad update took the whole service from its callers. If the port was renamed, a lookup by the old name was refused too.

## The cause

A lookup took the names of the ports from the newest file, whatever version a task ran.

## The fix

A name is known if any version that the update has yet to replace has it. With no name, each task gives the first port of its own version. The case above now lists five tasks.

## The cost

During an update that changes the first port, a lookup with no name gives the old first port of some tasks and the new one of others. Callers that care name the port.

## Review

An independent review saw the test fail without the fix. By reading, a task whose version is no longer its index's has been given notice, and is not healthy, so no lookup takes its port from the wrong version.
A cell that does not know a port's name does not hide another cell's answer. It found nothing.
