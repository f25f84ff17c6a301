"""What gdb runs before the user's own commands: it connects to the task, and takes it to the user's code."""

import contextlib
import sys

import gdb

LIBRARY_FOLDERS = ("include/tine/", "/include/c++/", "/usr/include/")
MOST_STEPS_TO_CLOSURE = 1000

has_failed = False
join_to_leave = None  # The innermost frame, for as long as the task has not moved from a join that is under way.


def run(command):
    return gdb.execute(command, to_string=True)


@contextlib.contextmanager
def quietly():
    with gdb.with_parameter("suppress-cli-notifications", True):
        yield


def is_users(frame):
    source = frame.find_sal().symtab
    return source is not None and not any(folder in source.filename for folder in LIBRARY_FOLDERS)


def users_frame():
    frame = gdb.newest_frame()
    while frame is not None and not is_users(frame):
        frame = frame.older()
    return frame


def is_going():
    return gdb.selected_thread() is not None and not has_failed


def run_to(location):
    stop = gdb.Breakpoint(location, internal=True)
    stop.silent = True
    run("continue")
    stop.delete()


def is_copying_closure(frame):
    return frame is not None and ("CopyClosure" in (frame.name() or "") or is_copying_closure(frame.older()))


def step_to_users_code():
    """An optimised closure is inlined into Tine's template, and one in a std::function lies under the library's."""
    for _ in range(MOST_STEPS_TO_CLOSURE):
        frame = gdb.newest_frame() if is_going() else None
        if frame is None or frame.find_sal().symtab is None or (is_users(frame) and not is_copying_closure(frame)):
            return
        run("step")


def run_to_main():
    run_to("-qualified main")
    step_to_users_code()


def run_to_closure():
    run_to("*__tine_call_closure")
    if is_going():
        run("stepi")
        step_to_users_code()


def run_into_test():
    """A test goes on from where the root forked it: before main or, with branch_at, within the program."""
    run_to("*__tine_test_begins")
    if is_going() and any(frame.name() == "__tine_run_root" for frame in newest_frames(4)):
        run_to_main()
    else:
        return_from_join()


def newest_frames(count):
    frame = gdb.newest_frame()
    while frame is not None and count > 0:
        yield frame
        frame, count = frame.older(), count - 1


def return_from_join():
    while is_going() and (frame := users_frame()) is not None and frame.newer() is not None:
        frame.newer().select()
        run("finish")


def stay():
    """The task is where it was asked to be."""


def stay_in_join():
    """To return would join more children, or throw. So that waits until the user steps."""
    global join_to_leave
    join_to_leave = gdb.newest_frame()
    for command in ("next", "step", "until"):
        run(f"define hook-{command}\npython tine['leave_join']()\nend")


def leave_join():
    if join_to_leave is not None:
        with quietly():
            return_from_join()


def on_stop(event):
    global has_failed, join_to_leave
    if join_to_leave is not None and gdb.newest_frame() != join_to_leave:
        join_to_leave = None
    has_failed = isinstance(event, gdb.SignalEvent) and event.stop_signal != "SIGINT"
    in_runtime = (gdb.newest_frame().name() or "").startswith("tine::guest::")  # As when a join sets off a watchpoint.
    if (has_failed or in_runtime) and not gdb.parameter("suppress-cli-notifications"):
        if (frame := users_frame()) is not None and frame.newer() is not None:
            frame.select()
            gdb.execute("frame")


class Needless(gdb.Command):
    """A saved run has no need of this command."""

    def __init__(self, name, instead):
        super().__init__(name, gdb.COMMAND_OBSCURE)
        self.instead = instead

    def invoke(self, arguments, from_tty):
        raise gdb.GdbError(f"tine: {self.instead}")


def load_printers():
    """gdb finds them by the name of the shared library, which a static program lacks."""
    sys.path.append("/usr/share/gcc/python")
    try:
        from libstdcxx.v6 import register_libstdcxx_printers
    except ImportError:
        gdb.write("tine: libstdc++'s pretty-printers are not installed\n", gdb.STDERR)
    else:
        register_libstdcxx_printers(gdb.current_progspace())


def begin(program, socket, go_to_users_code):
    for setting in ("sysroot /", "remotetimeout unlimited", "breakpoint always-inserted on", "non-stop off"):
        run(f"set {setting}")
    Needless("record", "the whole task is recorded already, so reverse-continue and the like work anywhere")
    for name in ("generate-core-file", "gcore"):
        Needless(name, "no core file can be made; `tine export` saves the run, in which `tine debug` shows any moment")
    run(f"file {program}")
    load_printers()
    gdb.events.stop.connect(on_stop)
    with quietly():
        run(f"target remote {socket}")
        try:
            go_to_users_code()
        except gdb.error as error:
            gdb.write(f"tine: cannot find the program's own code: {error}\n", gdb.STDERR)
    if gdb.selected_thread() is not None:
        (users_frame() or gdb.newest_frame()).select()
        gdb.execute("frame")
