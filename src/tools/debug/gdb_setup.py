"""What gdb runs before the user's own commands: it connects to the task, and takes it to the user's code.

gdb 8.2 with Python 3.6 must be able to run it."""

import contextlib
import os
import re
import sys
from typing import Dict, Iterator

import gdb

LIBRARY_FOLDERS = ("include/tine/", "/include/c++/", "/usr/include/")
MOST_STEPS_TO_CLOSURE = 1000
MOST_FRAMES_TO_OWN_CODE = 100
MOST_COMMAS_IN_PATH = 3
FIRST_GDB_WITH_DWARF_5 = 10
GDB_MAJOR = int(re.findall(r"\d+", gdb.VERSION)[0])

root_of_bundle = ""  # `tine debug` sets it. It is there only if Tine came as a bundle.
is_quiet = False
has_failed = False
join_to_leave = None  # The innermost frame, for as long as the task has not moved from a join that is under way.


def run(command):
    return gdb.execute(command, to_string=True)


def from_hex(digits: str) -> str:
    return os.fsdecode(bytes.fromhex(digits))


@contextlib.contextmanager
def setting(name: str, value: str, afterwards: str) -> Iterator[None]:
    run(f"set {name} {value}")
    try:
        yield
    finally:
        run(f"set {name} {afterwards}")


@contextlib.contextmanager
def quietly():
    """Before gdb 12, `run` takes the notices of a stop too."""
    global is_quiet
    with contextlib.ExitStack() as stack:
        if GDB_MAJOR >= 12 and not is_quiet:
            stack.enter_context(setting("suppress-cli-notifications", "on", "off"))
        was_quiet, is_quiet = is_quiet, True
        try:
            yield
        finally:
            is_quiet = was_quiet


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
    while is_going():
        frame = users_frame()
        if frame is None or frame.newer() is None:
            return
        frame.newer().select()
        run("finish")


def return_from_evaluation():
    """A model that skips idle logic has a last call to make."""
    return_from_join()
    if is_going() and "::eval_step" in (gdb.newest_frame().name() or ""):
        gdb.newest_frame().select()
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
    if (has_failed or in_runtime) and not is_quiet:
        frame = users_frame()
        if frame is not None and frame.newer() is not None:
            frame.select()
            gdb.execute("frame")


def report_other_hits(command: str) -> None:
    """A stop names one watchpoint. Each other that the same instruction hit takes a step, in which nothing moves."""
    if gdb.selected_thread() is None or "Reverse" in run("show exec-direction"):
        return
    while ask("more-hits").endswith("yes"):
        gdb.execute(command)  # Within its own hook, it has none.


class Needless(gdb.Command):
    """A saved run has no need of this command."""

    def __init__(self, name, instead):
        super().__init__(name, gdb.COMMAND_OBSCURE)
        self.instead = instead

    def invoke(self, arguments, from_tty):
        raise gdb.GdbError(f"tine: {self.instead}")


def ask(question):
    """Of `tine debug`, which is at the other end."""
    if gdb.selected_thread() is None:
        raise gdb.GdbError("tine: the task has exited; open it again, with --end or --time")
    answer = run(f"monitor {question}").rstrip("\n")
    if answer.startswith("error: "):
        raise gdb.GdbError("tine: " + answer[len("error: "):])
    return answer


@contextlib.contextmanager
def without_breakpoints():
    """A watchpoint that is enabled again reads its value anew."""
    enabled = [each for each in gdb.breakpoints() if each.enabled]
    for each in enabled:
        each.enabled = False
    try:
        yield
    finally:
        for each in enabled:
            if each.is_valid():
                each.enabled = True


def show_users_frame():
    (users_frame() or gdb.newest_frame()).select()
    gdb.execute("frame")


def go(aim):
    with without_breakpoints(), quietly():
        ask(f"aim {aim}")
        with setting("exec-direction", "forward", gdb.parameter("exec-direction")):
            run("reverse-stepi")  # However far, and whichever way, that is.
            arrival = ask("arrival")
            if "after its evaluation" in arrival:
                return_from_evaluation()
    gdb.write(f"tine: {arrival}\n")
    show_users_frame()
    gdb.execute("display")


def time_command(time):
    """Show the simulated time, or go to one.
Usage: tine time [T | end]
T is after the last evaluation at or before that time, as for `tine debug --time`."""
    if time:
        go(f"time {time}")
    else:
        gdb.write(ask("time") + "\n")


def peek_command(names):
    """Print signals by their RTL names.
Usage: tine peek NAME...
For example: tine peek tb.cpu.regs[5] tb.cpu.pc[11:4]"""
    for name in names.split() or [""]:
        gdb.write(f"{name} = {ask(f'peek {name}')}\n")


def watch_command(name):
    """Set a watchpoint on the bytes that hold a signal.
Usage: tine watch NAME"""
    address, size = ask(f"place {name}").split()
    kind = {"1": "char*", "2": "short*", "4": "int*", "8": "long*"}.get(size, f"char(*)[{size}]")
    gdb.execute(f"watch -location *(unsigned {kind}){address}")


def until_command(condition):
    """Go to the next time at which a condition on signals is true.
Usage: tine until CONDITION
For example: tine until tb.valid && tb.cpu.pc[11:0] == 'h1f0"""
    go(f"until {condition}")


def reverse_until_command(condition):
    """Go back to the last time at which a condition on signals was true.
Usage: tine reverse-until CONDITION
For example: tine reverse-until tb.cpu.regs[5] != 'hdead"""
    go(f"reverse-until {condition}")


def core_command(name):
    """Save the task as a core file, and the run's program beside it.
Usage: gcore [FILE]"""
    path = os.path.abspath(os.path.expanduser(name or "core"))
    gdb.write(f"tine: saved; open it with: gdb {ask(f'core {path}')} {path}\n")


def add_command(name, function, completion=gdb.COMPLETE_NONE):
    members = {"__doc__": function.__doc__, "invoke": lambda self, arguments, from_tty: function(arguments.strip())}
    type(name, (gdb.Command,), members)(name, gdb.COMMAND_RUNNING, completion)


class Tine(gdb.Command):
    """Go to simulated times, and look at signals by their RTL names."""


class SignalFunction(gdb.Function):
    """A signal's value, by its RTL name: $signal("tb.cpu.pc"). Unless it is a word of at most 64 bits, it is text."""

    def invoke(self, name):
        text = ask(f"peek {name.string()}")
        is_word = text.startswith("0x") and len(text) <= len("0x") + 16
        return gdb.Value(int(text, 16)).cast(gdb.lookup_type("unsigned long")) if is_word else text


def add_commands():
    Tine("tine", gdb.COMMAND_RUNNING, prefix=True)
    add_command("tine time", time_command)
    add_command("tine peek", peek_command)
    add_command("tine watch", watch_command)
    add_command("tine until", until_command)
    add_command("tine reverse-until", reverse_until_command)
    for name in ("generate-core-file", "gcore"):
        add_command(name, core_command, gdb.COMPLETE_FILENAME)
    SignalFunction("signal")
    for command in ("stepi", "nexti"):
        run(f"define hook-{command}\npython tine['report_other_hits']('{command}')\nend")


def load_printers():
    """gdb finds them by the name of the shared library, which a static program lacks."""
    sys.path.extend(root + "/usr/share/gcc/python" for root in (root_of_bundle, ""))
    try:
        from libstdcxx.v6 import register_libstdcxx_printers
    except ImportError:
        gdb.write("tine: libstdc++'s pretty-printers are not installed\n", gdb.STDERR)
    else:
        register_libstdcxx_printers(gdb.current_progspace())


def prepare(root: str, program: str) -> None:
    run(f"set sysroot {root}")
    for each in ("remotetimeout unlimited", "breakpoint always-inserted on", "non-stop off"):
        run(f"set {each}")
    run("file " + escaped(program))
    load_printers()


def escaped(path: str) -> str:
    """gdb would take a second line for another command."""
    return re.sub(r"""([\\'"\s])""", r"\\\1", path.replace("\n", "?"))


@contextlib.contextmanager
def hiding_list_of_libraries() -> Iterator[None]:
    """Without expat, gdb reads that itself. Before 13, it then takes all of a static program for the dynamic linker, and steps over it."""
    if GDB_MAJOR >= 13 or "--with-expat" in run("show configuration") or "is .interp" in run("info files"):
        yield
        return
    with contextlib.suppress(gdb.error):
        run("set mem inaccessible-by-default off")
        run("mem (char*)&_r_debug (char*)&_r_debug+16 wo")
    yield
    run("delete mem 1")


def connect(address: str, way_to_users_code: str) -> None:
    with quietly():
        with hiding_list_of_libraries():
            run(f"target remote {address}")
        try:
            globals()[way_to_users_code]()
        except gdb.error as error:
            gdb.write(f"tine: cannot find the program's own code: {error}\n", gdb.STDERR)


def begin(address, program, way_to_users_code):
    Needless("record", "the whole task is recorded already, so reverse-continue and the like work anywhere")
    add_commands()
    prepare("/", program)
    if GDB_MAJOR < FIRST_GDB_WITH_DWARF_5:
        gdb.write("tine: this gdb cannot read clang's DWARF 5, and so shows no lines or variables; use gdb 10 or later\n", gdb.STDERR)
    gdb.events.stop.connect(on_stop)
    connect(address, way_to_users_code)
    if gdb.selected_thread() is not None:
        show_users_frame()


class CommandFiles:
    """Has the command's sources copied, since gdb reads only this host's files.

    gdb looks for every source below the root. Otherwise it would follow this host's links, which may have changed since the run."""

    def __init__(self, root: str) -> None:
        self.root = root
        self.is_found: Dict[str, bool] = {}
        self.look_again()

    def look_again(self) -> None:
        """This also makes gdb forget where it has looked."""
        run(f"set substitute-path / {escaped(self.root)}/")

    def fetch(self, path: str) -> bool:
        if path not in self.is_found:
            self.is_found[path] = ask("copy " + os.fsencode(path).hex()) != "no"
        return self.is_found[path]

    def on_new_objfile(self, event: "gdb.NewObjFileEvent") -> None:
        if gdb.selected_thread() is not None:
            with contextlib.suppress(gdb.error, UnicodeError):
                self.add_sources()

    def add_sources(self) -> None:
        """gdb lists them with commas between, which a name may have too."""
        for listed in re.split(f"(?:^|, ){re.escape(self.root)}/+", run("info sources"), flags=re.MULTILINE)[1:]:
            parts = listed.partition("\n")[0].split(", ")
            for count in range(1, min(len(parts), MOST_COMMAS_IN_PATH + 1) + 1):
                if self.fetch("/" + ", ".join(parts[:count])):
                    break
        self.look_again()


def show_frame_with_source() -> None:
    for frame in newest_frames(MOST_FRAMES_TO_OWN_CODE):
        if is_users(frame) and os.path.isfile(frame.find_sal().symtab.fullname()):
            frame.select()
            break
    gdb.execute("frame")


def find_libraries_without_interpreter() -> None:
    """A wrapper may run the dynamic linker itself, as in `ld.so --library-path lib vvp`. Then only a symbol leads to its list."""
    if "is .interp" not in run("info files"):
        with contextlib.suppress(gdb.error):
            ask(f"libraries {int(gdb.parse_and_eval('(unsigned long)&_r_debug')):x}")
            run("sharedlibrary")


def run_into_program() -> None:
    """To its main; or, if it names none, to where the dynamic linker has loaded its libraries."""
    try:
        gdb.parse_and_eval("&main")
        run_to("-qualified main")
    except gdb.error:
        if int(ask("entry"), 16) != gdb.newest_frame().pc():
            run_to("*" + ask("entry"))


def begin_command(address: str, root: str, folder_of_relative: str, program: str, way_to_users_code: str) -> None:
    for name in ("generate-core-file", "gcore"):
        Needless(name, "a command has no core file; `tine export RUN --task NAME FILE` saves the test for another host")
    run(f"set solib-search-path {root}{folder_of_relative}")
    files = CommandFiles(root)
    prepare(root, root + program)
    connect(address, way_to_users_code)
    if gdb.selected_thread() is not None:
        find_libraries_without_interpreter()
        gdb.events.new_objfile.connect(files.on_new_objfile)
        files.on_new_objfile(None)
        show_frame_with_source()
