"""GCC names a lambda's frame `operator()`. That frame is skipped, so a bug in a callback gets the place of the event
loop, and one in a thread's body gets that of the thread's creator. Bugs in two files are merged, and one bug is split
by its callers.

Promises T3 and T4: a sanitizer's report keeps the innermost function that is not of a standard library.
Cause: `is_library` in crates/protocol/src/signature/runtime/native.rs lists `operator()`, whatever its file.
Right: a lambda's own file counts, as at a803c6be. The control has named functions inside the lambdas.
"""

# Needs: g++

from rig_programs import with_asan
from rig_triage import CONTROL, judge

CALLBACK = f"""
    #include <functional>
    static int named(int *entries) {{ return entries[4]; }}
    std::function<int()> %s(int *entries) {{
        return [entries] {{ return {"named(entries)" if CONTROL else "entries[4]"}; }};
    }}
"""
LOOP = """
    #include <functional>
    #include <thread>
    std::function<int()> vote(int *), replay(int *);
    void on_timer(std::function<int()> task) { task(); }
    void on_message(std::function<int()> task) { task(); }
    void in_thread(std::function<int()> task) { std::thread(task).join(); }
    int main(int, char **words) {
        auto call = *words[2] == '1' ? on_timer : *words[2] == '2' ? on_message : in_thread;
        call((*words[1] == 'v' ? vote : replay)(new int[4]));
    }
"""
run = with_asan({"vote.cc": CALLBACK % "vote", "replay.cc": CALLBACK % "replay", "loop.cc": LOOP})
judge([("callbacks", run, "vote", "replay"), ("threads", lambda bug, n: run(bug, 3), "vote", "replay")])
