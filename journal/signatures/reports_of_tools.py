"""Crashes programs under real tools, and writes their reports: `reports_of_tools.py OUT.jsonl [START OF A TOOL...]`.

A key is `TOOL:BUG/CALLER-SEED`. Each bug is reached by two callers, in two threads, with random values and addresses.
Bugs come in twins, which differ only in their function or their line. The protocol's example `signatures` judges the file.
"""

import json
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import idioms

NATIVE = r"""
#include <assert.h>
#include <execinfo.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#include <mutex>
#include <vector>
#ifdef GLOG
#include <glog/logging.h>
#endif
#ifdef ABSL
#include <absl/debugging/failure_signal_handler.h>
#include <absl/debugging/symbolize.h>
#endif
#ifdef BOOST
#include <boost/stacktrace.hpp>
#include <iostream>
#endif
int bug, seed, shared; int *volatile slot; char *volatile kept; std::mutex first, second;
const char *names[] = {"alice", "bob", "carol"};
void apply_entry(const char *who) { *slot = seed; }
void load_snapshot(const char *who) { *slot = seed; }
void two_lines(const char *who) {
  if (bug == 2) *slot = 1;
  if (bug == 3) *slot = 2;
}
void copy_key(const char *who) { strcpy((char *)slot, who); }
void copy_value(const char *who) { strcpy((char *)slot, who); }
void die(const char *why) { fprintf(stderr, "%s\n", why); abort(); }
void vote(const char *who) { die("bad state"); }
void elect(const char *who) { die("bad state"); }
int descend(int depth);
int ascend(int depth) { volatile char room[200]; room[0] = depth; return descend(depth + 1) + room[0]; }
int descend(int depth) { volatile char room[90]; room[0] = depth; return ascend(depth + 1) + room[0]; }
void recurse(const char *who) { descend(seed); }
void check_term(const char *who) { assert(seed < 0); }
void get_first(const char *who) { std::vector<int>(seed % 9).at(seed + 9); }
void get_last(const char *who) { std::vector<int>(seed % 9).at(seed + 9); }
void write_past(const char *who) { char *p = (char *)malloc(8); p[8 + seed % 4] = 1; free(p); }
void write_beyond(const char *who) { char *p = (char *)malloc(8); p[8 + seed % 4] = 1; free(p); }
void read_header(const char *who) { char *p = (char *)malloc(4); fread(p, 1, 9 + seed % 4, fopen("/dev/zero", "r")); free(p); }
void read_body(const char *who) { char *p = (char *)malloc(4); fread(p, 1, 9 + seed % 4, fopen("/dev/zero", "r")); free(p); }
void scan_name(const char *who) { char *p = (char *)malloc(2); sscanf(who, "%s", p); free(p); }
void scan_role(const char *who) { char *p = (char *)malloc(2); sscanf(who, "%s", p); free(p); }
void leak_log(const char *who) { kept = strdup(who); kept = 0; }
void leak_page(const char *who) { kept = strdup(who); kept = 0; }
void use() { shared = kept[0]; }
void evict(const char *who) { kept = strdup(who); free(kept); use(); }
void expire(const char *who) { kept = strdup(who); free(kept); use(); }
void commit() { std::lock_guard<std::mutex> a(first), b(second); }
void flush() { std::lock_guard<std::mutex> a(second), b(first); }
void compact() { std::lock_guard<std::mutex> a(second), b(first); }
void invert(const char *who) { auto wrong = bug == 22 ? flush : compact; if (seed % 3) commit(); wrong(); commit(); }
void *count(void *) { shared++; return 0; }
void race_a(const char *who) { pthread_t t; pthread_create(&t, 0, count, 0); usleep(seed % 2 * 9999); shared = 1; pthread_join(t, 0); }
void race_b(const char *who) { pthread_t t; pthread_create(&t, 0, count, 0); usleep(seed % 2 * 9999); shared = 1; pthread_join(t, 0); }
#ifdef GLOG
void logged(const char *who) {
  if (bug == 26) CHECK_LT(seed, 0);
  if (bug == 27) CHECK_LT(seed, 0);
}
#else
void logged(const char *who) {}
#endif
void (*bugs[])(const char *) = {apply_entry, load_snapshot, two_lines, two_lines, copy_key, copy_value, vote, elect, recurse,
  check_term, get_first, get_last, write_past, write_beyond, read_header, read_body, scan_name, scan_role, leak_log, leak_page,
  evict, expire, invert, invert, race_a, race_b, logged, logged};
void on_timer() { bugs[bug](names[seed % 3]); }
void on_message() { bugs[bug](names[seed % 3]); }
void *run(void *) { seed % 2 ? on_timer() : on_message(); return 0; }
void *heartbeat(void *) { for (;;) pause(); }
void *flusher(void *) { for (;;) sleep(9); }
void on_signal(int number) {
  fprintf(stderr, "Fatal signal %d\n", number);
#ifdef BOOST
  std::cerr << boost::stacktrace::stacktrace();
#else
  void *frames[64]; backtrace_symbols_fd(frames, backtrace(frames, 64), 2);
#endif
  _exit(1);
}
void start() {
  pthread_t t;
#ifdef HANDLER
  signal(SIGSEGV, on_signal); signal(SIGABRT, on_signal);
#endif
  if (getenv("IDLE")) pthread_create(&t, 0, seed % 3 ? heartbeat : flusher, 0), usleep(20000);
  if (seed % 2) run(0); else pthread_create(&t, 0, run, 0), pthread_setname_np(t, names[seed % 3]), pthread_join(t, 0);
}
#ifdef FUZZ
extern "C" int LLVMFuzzerTestOneInput(const char *, size_t) { bug = atoi(getenv("BUG")); seed = atoi(getenv("SEED")); run(0); return 0; }
#else
int main(int, char **words) {
  bug = atoi(getenv("BUG")); seed = atoi(getenv("SEED"));
#ifdef GLOG
  FLAGS_logtostderr = 1; google::InitGoogleLogging(words[0]); google::InstallFailureSignalHandler(); LOG(INFO) << "seed " << seed;
#endif
#ifdef ABSL
  absl::InitializeSymbolizer(words[0]); absl::InstallFailureSignalHandler({});
#endif
  start();
}
#endif
"""
SIGNALS, MEMORY = [0, 1, 2, 3, 4, 5, 6, 7, 9, 10, 11], list(range(12, 22))
GDB, LLDB = (
    "IDLE=1 gdb -q -batch -ex 'set disable-randomization off' -ex run",
    "IDLE=1 lldb -b -O 'settings set target.disable-aslr false' -o run",
)
ABSL = "-DABSL -labsl_failure_signal_handler -labsl_symbolize"
ASAN = "ASAN_OPTIONS=handle_abort=1"
NATIVE_TOOLS = {
    "gcc-asan": ("g++ -fsanitize=address", f"{ASAN} ./sim", [*SIGNALS, 8, *MEMORY]),
    "clang-asan": ("clang++ -fsanitize=address", f"{ASAN} ./sim", [*SIGNALS, 8, *MEMORY]),
    "libfuzzer": ("clang++ -fsanitize=address,fuzzer -DFUZZ", "./sim -runs=1", [*SIGNALS, 12, 13, 14, 15]),
    "gcc-tsan": ("g++ -fsanitize=thread", "./sim", [22, 23, 24, 25]),
    "clang-tsan": ("clang++ -fsanitize=thread", "./sim", [22, 23, 24, 25]),
    "gdb": ("g++", f"{GDB} -ex 'bt 40' ./sim", [*SIGNALS, 8]),
    "gdb-all": ("g++", f"{GDB} -ex 'thread apply all bt full' ./sim", SIGNALS),
    "lldb": ("clang++", f"{LLDB} -o 'bt 40' -k 'bt 40' -k quit ./sim", [*SIGNALS, 8]),
    "lldb-all": ("clang++", f"{LLDB} -o 'bt all' -k 'bt all' -k quit ./sim", SIGNALS),
    "valgrind": ("g++", "valgrind --leak-check=full --show-possibly-lost=no ./sim", [*SIGNALS, *MEMORY]),
    "helgrind": ("g++", "valgrind --tool=helgrind ./sim", [22, 23, 24, 25]),
    "glog": ("g++ -DGLOG -lglog", "./sim", [*SIGNALS, 26, 27]),
    "abseil": (f"g++ {ABSL}", "./sim", SIGNALS),
    "backtrace": ("g++ -DHANDLER -rdynamic", "./sim", SIGNALS),
    "boost": ("g++ -DHANDLER -DBOOST -DBOOST_STACKTRACE_USE_BACKTRACE -lbacktrace", "./sim", SIGNALS),
}
TOOLS = {
    f"{tool}{name}": ("sim.cc", NATIVE, f"{compiler} -w {option} sim.cc -o sim {rest}", command, bugs)
    for tool, (build, command, bugs) in NATIVE_TOOLS.items()
    for compiler, _, rest in [build.partition(" ")]
    for name, option in {"": "-gdwarf-4", "-no-lines": "", "-stripped": "-s"}.items()
    for rest in [rest.replace("-rdynamic", "") if name == "-stripped" else rest]
}

# Bugs 0 and 1 are in two functions, 2 and 3 on two lines of one, and 4 and 5 fail in a library.
SCRIPTS = {
    "python": ("sim.py", "", "python3 sim.py", """import json, os
bug, seed = int(os.environ["BUG"]), int(os.environ["SEED"])
def apply_entry(): {}[seed]
def load_snapshot(): {}[seed]
def two_lines():
    if bug == 2: {}[seed]
    if bug == 3: {}[seed]
def parse_key(): json.loads(" " * seed + "x")
def parse_value(): json.loads(" " * seed + "x")
bugs = [apply_entry, load_snapshot, two_lines, two_lines, parse_key, parse_value]
def on_timer(): bugs[bug]()
def on_message(): bugs[bug]()
on_timer() if seed % 2 else on_message()
"""),
    "node": ("sim.js", "", "node sim.js", """const bug = +process.env.BUG, seed = +process.env.SEED;
function applyEntry() { [][seed].term; }
function loadSnapshot() { [][seed].term; }
function twoLines() {
  if (bug == 2) [][seed].term;
  if (bug == 3) [][seed].term; }
function parseKey() { require('fs').readFileSync(`/data/${seed}`); }
function parseValue() { require('fs').readFileSync(`/data/${seed}`); }
const run = [applyEntry, loadSnapshot, twoLines, twoLines, parseKey, parseValue][bug];
seed % 2 ? run() : setTimeout(run);
"""),
    "java": ("Sim.java", "javac Sim.java", "java -Xshare:auto Sim", """public class Sim {
  static int bug = Integer.parseInt(System.getenv("BUG")), seed = Integer.parseInt(System.getenv("SEED")); static int[] log = {};
  static void applyEntry() { log[seed]++; }
  static void loadSnapshot() { log[seed]++; }
  static void twoLines() {
    if (bug == 2) log[seed]++;
    if (bug == 3) log[seed]++; }
  static void parseKey() { Integer.parseInt("x" + seed); }
  static void parseValue() { Integer.parseInt("x" + seed); }
  public static void main(String[] words) {
    Runnable run = new Runnable[] {Sim::applyEntry, Sim::loadSnapshot, Sim::twoLines, Sim::twoLines, Sim::parseKey, Sim::parseValue}[bug];
    if (seed % 2 == 0) run.run(); else new Thread(run).start(); } }
"""),
    "go": ("sim.go", "go build -o sim sim.go", "GOTRACEBACK=all ./sim", """package main
import ("os"; "strconv"; "strings"; "time")
var bug, seed int
var log []int
func applyEntry() { log[seed]++ }
func loadSnapshot() { log[seed]++ }
func twoLines() {
  if bug == 2 { log[seed]++ }
  if bug == 3 { log[seed]++ } }
func parseKey() { _ = strings.Repeat("x", -seed) }
func parseValue() { _ = strings.Repeat("x", -seed) }
func main() { bug, _ = strconv.Atoi(os.Getenv("BUG")); seed, _ = strconv.Atoi(os.Getenv("SEED"))
  run := []func(){applyEntry, loadSnapshot, twoLines, twoLines, parseKey, parseValue}[bug]
  if seed%2 == 0 { run() } else { go run(); time.Sleep(time.Second) } }
"""),
    "rust": ("sim.rs", "rustc -g sim.rs", "RUST_BACKTRACE=1 ./sim", """fn get(name: &str) -> usize { std::env::var(name).unwrap().parse().unwrap() }
fn apply_entry() { None::<u8>.unwrap(); }
fn load_snapshot() { None::<u8>.unwrap(); }
fn two_lines() {
  if get("BUG") == 2 { None::<u8>.unwrap(); }
  if get("BUG") == 3 { None::<u8>.unwrap(); } }
fn parse_key() { Vec::<u8>::new().remove(get("SEED")); }
fn parse_value() { Vec::<u8>::new().remove(get("SEED")); }
fn main() { let run = [apply_entry, load_snapshot, two_lines, two_lines, parse_key, parse_value][get("BUG")];
  if get("SEED") % 2 == 0 { run() } else { _ = std::thread::spawn(run).join() } }
"""),
    "ruby": ("sim.rb", "", "ruby sim.rb", """BUG, SEED = ENV["BUG"].to_i, ENV["SEED"].to_i
def apply_entry = {}.fetch(SEED)
def load_snapshot = {}.fetch(SEED)
def two_lines
  {}.fetch(SEED) if BUG == 2
  {}.fetch(SEED) if BUG == 3
end
def parse_key = Integer("x#{SEED}")
def parse_value = Integer("x#{SEED}")
def on_timer = send(%i[apply_entry load_snapshot two_lines two_lines parse_key parse_value][BUG])
def on_message = send(%i[apply_entry load_snapshot two_lines two_lines parse_key parse_value][BUG])
SEED.odd? ? on_timer : on_message
"""),
    "lua": ("sim.lua", "", "lua5.4 sim.lua", """bug, seed = tonumber(os.getenv("BUG")), tonumber(os.getenv("SEED"))
function apply_entry() error({}) end
function load_snapshot() error({}) end
function two_lines()
  if bug == 2 then error("lost " .. seed, 0) end
  if bug == 3 then error("lost " .. seed, 0) end end
function parse_key() string.rep() end
function parse_value() string.rep() end
bugs = {apply_entry, load_snapshot, two_lines, two_lines, parse_key, parse_value}
function on_timer() bugs[bug + 1]() end
function on_message() bugs[bug + 1]() end
if seed % 2 == 0 then on_timer() else on_message() end
"""),
    "php": ("sim.php", "", "php sim.php", """<?php $bug = getenv("BUG"); $seed = getenv("SEED");
function apply_entry($n) { throw new Exception("lost $n"); }
function load_snapshot($n) { throw new Exception("lost $n"); }
function two_lines($n) {
  if (getenv("BUG") == 2) throw new Exception("lost $n");
  if (getenv("BUG") == 3) throw new Exception("lost $n"); }
function parse_key($n) { intdiv($n, 0); }
function parse_value($n) { intdiv($n, 0); }
$run = ["apply_entry", "load_snapshot", "two_lines", "two_lines", "parse_key", "parse_value"][$bug];
function on_timer($run, $n) { $run($n); }
function on_message($run, $n) { $run($n); }
$seed % 2 ? on_timer($run, $seed) : on_message($run, $seed);
"""),
    "perl": ("sim.pl", "", "perl sim.pl", """use Carp; ($bug, $seed) = @ENV{"BUG", "SEED"};
sub apply_entry { confess "lost $seed" }
sub load_snapshot { confess "lost $seed" }
sub two_lines {
  confess "lost $seed" if $bug == 2;
  confess "lost $seed" if $bug == 3 }
sub parse_key { die "lost $seed" }
sub parse_value { die "lost $seed" }
$run = (\\&apply_entry, \\&load_snapshot, \\&two_lines, \\&two_lines, \\&parse_key, \\&parse_value)[$bug];
sub on_timer { $run->($seed) }
sub on_message { $run->($seed) }
$seed % 2 ? on_timer() : on_message();
"""),
}  # fmt: skip
TOOLS |= {
    tool: (file, source, build, command, range(6)) for tool, (file, build, command, source) in SCRIPTS.items()
}
for name, build, command in [
    ("full", "-g", "full"),
    ("no-trace", "-g", "0"),
    ("stripped", "-C strip=symbols", "1"),
]:
    TOOLS[f"rust-{name}"] = (
        *TOOLS["rust"][:2],
        f"rustc {build} sim.rs",
        f"RUST_BACKTRACE={command} ./sim",
        range(6),
    )

# These were first run once the steps were written.
for tool, build, command, bugs in [
    ("gcc-asan-optimised", "g++ -g -O2 -fsanitize=address", f"{ASAN} ./sim", [0, 1, 2, 3, 4, 5, 6, 7, 10, 11, 20, 21]),
    ("gdb-optimised", "g++ -g -O2", f"{GDB} -ex bt ./sim", SIGNALS),
    ("gdb-static", "g++ -g -static", f"{GDB} -ex bt ./sim", SIGNALS),
    ("gdb-core", "g++ -g", f"{GDB} -ex 'gcore c' ./sim >/dev/null 2>&1; gdb -q -batch -ex 'thread apply all bt' sim c", SIGNALS),
    ("ubsan", "clang++ -g -fsanitize=undefined", "UBSAN_OPTIONS=print_stacktrace=1:handle_abort=1 ./sim", SIGNALS),
    ("lsan", "g++ -g -fsanitize=leak", "LSAN_OPTIONS=fast_unwind_on_malloc=0 ./sim", [18, 19]),
    ("asan-colours", "clang++ -g -fsanitize=address", f"{ASAN}:color=always:symbolize=0 ./sim", [*SIGNALS, *MEMORY]),
    ("drd", "g++ -g", "valgrind --tool=drd ./sim", [24, 25]),
    ("valgrind-xml", "g++ -g", "valgrind --xml=yes --xml-fd=2 ./sim", [0, 1, 12, 13]),
    ("valgrind-times", "g++ -g", "valgrind -q --time-stamp=yes ./sim", [0, 1, 12, 13, 14, 15]),
    ("valgrind-paths", "g++ -g", "valgrind -q --fullpath-after= ./sim", [0, 1, 12, 13, 14, 15]),
]:  # fmt: skip
    TOOLS[f"later-{tool}"] = ("sim.cc", NATIVE, f"{build} -w sim.cc -o sim", command, bugs)
PYTHON = SCRIPTS["python"][3]
TESTED = PYTHON.replace("on_timer() if", "def test_it(): on_timer() if")
GO_TEST = (
    SCRIPTS["go"][3].replace('"time"', '"time"; "testing"').replace("func main()", "func TestIt(*testing.T)")
)
LATER = {
    **{
        f"pytest-{style}": ("sim.py", "", f"{sys.executable} -m pytest --color=yes --tb={style} sim.py", TESTED)
        for style in ("auto", "short", "line", "native")
    },
    "go-test": ("sim_test.go", "", "go test -count=1 sim_test.go", GO_TEST),
    "go-test-json": ("sim_test.go", "", "go test -count=1 -json sim_test.go", GO_TEST),
    "tcl": ("sim.tcl", "", "tclsh sim.tcl", """proc apply_entry {} { error "lost" }
proc load_snapshot {} { error "lost" }
proc two_lines {} {
  if {$::env(BUG) == 2} { error "lost" }
  if {$::env(BUG) == 3} { error "lost" } }
proc parse_key {} { expr {1 / 0} }
proc parse_value {} { expr {1 / 0} }
[lindex {apply_entry load_snapshot two_lines two_lines parse_key parse_value} $::env(BUG)]
"""),
    "ocaml": ("sim.ml", "ocamlc -g sim.ml -o sim", "OCAMLRUNPARAM=b ./sim", """let get name = int_of_string (Sys.getenv name)
let apply_entry () = 1 + failwith "lost"
let load_snapshot () = 1 + failwith "lost"
let two_lines () =
  if get "BUG" = 2 then 1 + failwith "lost"
  else 1 + failwith "lost"
let parse_key () = 1 + List.hd []
let parse_value () = 1 + List.hd []
let run = [| apply_entry; load_snapshot; two_lines; two_lines; parse_key; parse_value |].(get "BUG")
let on_timer () = 1 + run ()
let on_message () = 1 + run ()
let () = print_int (if get "SEED" mod 2 = 0 then on_timer () else on_message ())
"""),
    "gtest": ("sim.cc", "g++ -g sim.cc -o sim -lgtest -lgtest_main", "./sim", """#include <gtest/gtest.h>
int bug = atoi(getenv("BUG")), seed = atoi(getenv("SEED"));
TEST(Log, Wraps) {
  if (bug == 0) EXPECT_EQ(seed, 0);
  if (bug == 1) EXPECT_EQ(seed, 0);
  if (bug == 2) ASSERT_TRUE(seed < 0);
  if (bug == 3) ASSERT_TRUE(seed < 0);
  if (bug == 4) throw std::runtime_error("lost write");
  if (bug == 5) throw std::runtime_error("torn page"); }
"""),
    "catch": ("sim.cc", "g++ sim.cc -o sim", "./sim", """#define CATCH_CONFIG_MAIN
#include <catch2/catch.hpp>
int bug = atoi(getenv("BUG")), seed = atoi(getenv("SEED"));
TEST_CASE("wraps") {
  if (bug == 0) CHECK(seed == 0);
  if (bug == 1) CHECK(seed == 0);
  if (bug == 2) REQUIRE(seed < 0);
  if (bug == 3) REQUIRE(seed < 0);
  if (bug == 4) throw std::runtime_error("lost write");
  if (bug == 5) throw std::runtime_error("torn page"); }
"""),
    "bash": ("sim.sh", "", "bash sim.sh", """die() { echo "failed"; for n in 0 1 2; do caller $n; done; exit 1; }
apply_entry() { die; }
load_snapshot() { die; }
two_lines() {
  [ $BUG = 2 ] && die
  [ $BUG = 3 ] && die; }
parse_key() { ls /none$SEED || die; }
parse_value() { ls /none$SEED || die; }
bugs=(apply_entry load_snapshot two_lines two_lines parse_key parse_value); ${bugs[$BUG]}
"""),
}  # fmt: skip
for tool, (file, build, command, source) in LATER.items():
    TOOLS[f"later-{tool}"] = (file, source, build, command, range(6))
TOOLS |= {f"idioms-{tool}": program for tool, program in idioms.TOOLS.items()}


def reports(tool):
    file, source, build, command, bugs = TOOLS[tool]
    with tempfile.TemporaryDirectory() as folder:

        def shell(line):
            output = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "stdin": subprocess.DEVNULL}
            return subprocess.run(line, shell=True, cwd=folder, check=False, timeout=120, **output)

        Path(folder, file).write_text(source)
        if (built := shell(build)).returncode:
            print(tool, built.stdout.decode()[:500], file=sys.stderr)
            return []
        return [
            {
                "key": f"{tool}:{bug}/{seed % 2}-{seed}",
                "body": shell(f"export BUG={bug} SEED={seed}; {command}").stdout.decode(errors="replace"),
            }
            for bug in bugs
            for seed in (1, 2, 33, 144, 605, 1006)
        ]


with open(sys.argv[1], "w") as out, ThreadPoolExecutor(4) as pool:
    for rows in pool.map(reports, [tool for tool in TOOLS if tool.startswith(tuple(sys.argv[2:]) or "")]):
        out.writelines(json.dumps(row) + "\n" for row in rows)
        out.flush()
