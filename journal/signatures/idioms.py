"""More programs for reports_of_tools.py, which fail as real programs do. Most bugs come in twins."""

TOOLS = {}
GO = r"""package main
import ("os"; "strconv"; "time"; "math/rand"; "sync"; "log"; "example.com/ring"; "runtime/debug"; "fmt")
var bug, seed int
var xs []int
var m = map[int]int{}
type Store[T any] struct{ xs []T }
func (s *Store[T]) Get(i int) T {
  if bug == 2 { return s.xs[i] }
  return s.xs[i+1] }
func worker(id int, wg *sync.WaitGroup) {
  if id > 0 { switch rand.New(rand.NewSource(int64(seed*7+id))).Intn(4) {
  case 0: time.Sleep(time.Hour)
  case 1: time.Sleep(time.Hour)
  case 2: time.Sleep(time.Hour)
  case 3: time.Sleep(time.Hour) } }
  time.Sleep(300*time.Millisecond)
  if bug == 0 { xs[seed]++ }
  if bug == 1 { xs[seed]++ } }
func readKey() { ring.At(seed) }
func readValue() { ring.At(seed) }
func a() { log.Panicf("bad state %d", seed) }
func b() { log.Panicf("bad state %d", seed) }
func guard(f func()) { defer func() { if r := recover(); r != nil { fmt.Println("recovered:", r); debug.PrintStack(); os.Exit(1) } }(); f() }
func c() { xs[seed]++ }
func d() { xs[seed]++ }
func e(ch chan int) {
  if bug == 10 { <-ch }
  <-ch }
func main() { bug, _ = strconv.Atoi(os.Getenv("BUG")); seed, _ = strconv.Atoi(os.Getenv("SEED"))
  switch bug {
  case 0, 1: var wg sync.WaitGroup; wg.Add(1); for i := 0; i < 3; i++ { go worker(i, &wg) }; wg.Wait()
  case 2, 3: (&Store[int]{}).Get(seed)
  case 4: readKey()
  case 5: readValue()
  case 6: a()
  case 7: b()
  case 8: guard(c)
  case 9: guard(d)
  case 10, 11: e(make(chan int)) } }
"""
TOOLS["go"] = (
    "sim.go",
    GO,
    r"""mkdir -p vendor/example.com/ring; printf 'package ring\nvar xs []int\nfunc At(i int) int { return xs[i] }\n' > vendor/example.com/ring/r.go; printf '# example.com/ring v1.0.0\n## explicit\nexample.com/ring\n' > vendor/modules.txt; printf 'module sim\ngo 1.19\nrequire example.com/ring v1.0.0\n' > go.mod; go build -o sim .""",
    "GOTRACEBACK=all ./sim",
    range(12),
)
TOOLS["py"] = (
    "sim.py",
    r"""import os, logging, threading, asyncio, sys, faulthandler, ctypes, time, concurrent.futures as cf, warnings, traceback
bug, seed = int(os.environ["BUG"]), int(os.environ["SEED"])
def apply():
    try:
        if seed % 3 == 0: int("x")
        if seed % 3 == 1: int("y")
    except ValueError: logging.exception("retrying")
    if bug == 0: {}[seed]
    if bug == 1: {}[seed]
def on_sigterm():
    if bug == 2: {}[seed]
    if bug == 3: {}[seed]
class A:
    def step(self): {}[seed]
class B:
    def step(self): {}[seed]
def invariant(ok):
    if not ok: raise RuntimeError("invariant broken")
def vote(): invariant(False)
def elect(): invariant(False)
def seg():
    faulthandler.enable()
    if bug == 8: ctypes.string_at(0)
    if bug == 9: ctypes.string_at(0)
async def t1(): {}[seed]
async def t2(): {}[seed]
async def bg():
    asyncio.create_task((t1 if bug == 10 else t2)()); await asyncio.sleep(.01); raise TimeoutError("no leader")
def pool():
    with cf.ProcessPoolExecutor(1) as p: p.submit(A().step if bug == 12 else B().step).result()
def hang1(): time.sleep(9)
def hang2(): time.sleep(9)
def hang():
    faulthandler.dump_traceback_later(.3, exit=True)
    t = threading.Thread(target=hang1 if bug == 14 else hang2); t.start(); t.join()
def chk():
    print("state diverged"); traceback.print_stack(); sys.exit(1)
def p1(): chk()
def p2(): print("state diverged"); traceback.print_stack(); sys.exit(1)
def req():
    def require(ok): assert ok
    if bug == 18: require(False)
    if bug == 19: require(False)
[apply, apply, on_sigterm, on_sigterm, A().step, B().step, vote, elect, seg, seg, *[lambda: asyncio.run(bg())] * 2, pool, pool, hang, hang, p1, p2, req, req][bug]()
""",
    "",
    "python3 sim.py",
    range(20),
)
TOOLS["java"] = (
    "Sim.java",
    r"""import java.util.*; import java.util.concurrent.*;
public class Sim {
  static int bug = Integer.parseInt(System.getenv("BUG")), seed = Integer.parseInt(System.getenv("SEED")); static int[] log = {};
  Sim() {
    if (bug == 0) log[seed]++;
    if (bug == 1) log[seed]++; }
  static void lam() { Runnable r = () -> {
    if (bug == 2) log[seed]++;
    if (bug == 3) log[seed]++; }; r.run(); }
  static void fut() throws Exception { CompletableFuture.runAsync(() -> {
    if (bug == 4) log[seed]++;
    if (bug == 5) log[seed]++; }).get(); }
  static void key() { org.apache.commons.lang3.Validate.isTrue(false); }
  static void value() { org.apache.commons.lang3.Validate.isTrue(false); }
  static class R implements AutoCloseable { public void close() { if (bug == 8) throw new IllegalStateException("open");
     if (bug == 9) flush(); } void flush() { log[seed]++; } }
  static void sup() { try (R r = new R()) { throw new RuntimeException("old bug"); } }
  static void wrap1() { try { Integer.parseInt("x"); } catch (Exception e) { throw new RuntimeException(e); } }
  static void wrap2() { try { Integer.parseInt("x"); } catch (Exception e) { throw new RuntimeException(e); } }
  static void apply() {
    try { if (seed % 3 == 0) log[1]++;
      if (seed % 3 == 1) log[2]++; } catch (Exception e) { e.printStackTrace(); }
    throw new IllegalStateException("two leaders"); }
  static void as() {
    assert bug != 13;
    assert bug != 14; }
  public static void main(String[] w) throws Exception {
    switch (bug) { case 0: case 1: new Sim(); case 2: case 3: lam(); case 4: case 5: fut(); case 6: key(); case 7: value(); case 8: case 9: sup(); case 10: wrap1(); case 11: wrap2(); case 12: apply(); default: as(); } } }
""",
    "javac -cp /usr/share/java/commons-lang3.jar Sim.java",
    "java -Xshare:auto -XX:TieredStopAtLevel=1 -XX:+UseSerialGC -ea -cp .:/usr/share/java/commons-lang3.jar Sim",
    range(15),
)
TOOLS["node"] = (
    "sim.js",
    r"""const bug = +process.env.BUG, seed = +process.env.SEED, assert = require('assert');
class S { constructor() {
  if (bug == 0) [][seed].term;
  if (bug == 1) [][seed].term; } 
  get top() {
  if (bug == 8) [][seed].term;
  if (bug == 9) [][seed].term; } }
async function a() { await 1;
  if (bug == 2) assert(false);
  if (bug == 3) assert(false); }
async function r1() { await require('fs').promises.readFile('/none' + seed); }
async function r2() { await require('fs').promises.readFile('/none' + seed); }
const o = [() => [][seed].term, () => [][seed].term];
function t1() { console.trace('diverged'); process.exit(1); }
function t2() { console.trace('diverged'); process.exit(1); }
[() => new S, () => new S, a, a, r1, r2, o[0], o[1], () => new S().top, () => new S().top, t1, t2][bug]();
""",
    "",
    "node sim.js",
    range(12),
)
TOOLS["ruby"] = (
    "sim.rb",
    r"""BUG, SEED = ENV["BUG"].to_i, ENV["SEED"].to_i
require 'rake'
def blk = [1].each do
  nil.term if BUG == 0
  nil.term if BUG == 1
end
def ok?
  raise "bad" if BUG == 2
  raise "bad" if BUG == 3
end
def k = Rake::FileList.new.pathmap("%z").then { "a".pathmap("%z") }
def v = "a".pathmap("%z")
def [](x)
  raise "bad" if BUG == 6
  raise "bad" if BUG == 7
end
case BUG when 0,1 then blk when 2,3 then ok? when 4 then k when 5 then v when 6,7 then self[1] end
raise "top" if BUG == 8
raise "top" if BUG == 9
""",
    "",
    "ruby sim.rb",
    range(10),
)
RS = r"""fn get(name: &str) -> usize { std::env::var(name).unwrap().parse().unwrap() }
fn read_key() { ring::at(get("SEED")); }
fn read_value() { ring::at(get("SEED")); }
fn sort_a() { std::time::Duration::ZERO - std::time::Duration::from_secs(1); }
fn sort_b() {
  if get("BUG") == 3 { std::time::Duration::ZERO - std::time::Duration::from_secs(1); }
  std::time::Duration::ZERO - std::time::Duration::from_secs(1); }
fn invariant(ok: bool) { if !ok { panic!("invariant violated") } }
fn vote() { invariant(false) }
fn elect() { invariant(false) }
fn e1() { eprintln!("Error: lost\n\nStack backtrace:\n{}", std::backtrace::Backtrace::force_capture()); std::process::exit(1) }
fn e2() { eprintln!("Error: lost\n\nStack backtrace:\n{}", std::backtrace::Backtrace::force_capture()); std::process::exit(1) }
fn cl() { Some(1).map(|_| {
  if get("BUG") == 9 { eprintln!("Error: lost\n\nStack backtrace:\n{}", std::backtrace::Backtrace::force_capture()); std::process::exit(1) }
  eprintln!("Error: lost\n\nStack backtrace:\n{}", std::backtrace::Backtrace::force_capture()); std::process::exit(1) }); }
fn main() { [read_key, read_value, sort_a, sort_b, sort_b, vote, elect, e1, e2, cl, cl][get("BUG")]() }
"""
TOOLS["rust"] = (
    "sim.rs",
    RS,
    "D=$PWD/.cargo/registry/src/index/ring-1.0.0/src; mkdir -p $D; echo 'pub fn at(i: usize) -> u8 { assert!(i == 0, \"cannot advance past the end\"); 0 }' > $D/lib.rs; rustc -g --crate-type lib --crate-name ring $D/lib.rs && rustc -g --edition 2021 -Awarnings --extern ring=libring.rlib sim.rs",
    "RUST_BACKTRACE=1 ./sim",
    range(11),
)
CC = r"""#include <cassert>
#include <cstdlib>
#include <stdexcept>
#include <unistd.h>
int bug, seed; int *volatile slot; volatile int sink;
struct Log { int operator[](int) {
  if (bug == 0) return *slot;
  return *slot + 1; }
  ~Log() {
  if (bug == 2) *slot = 1;
  if (bug == 3) *slot = 2; } };
template <class T> T get(T) {
  if (bug == 4) return *slot;
  return *slot + 1; }
void invariant(bool ok) { assert(ok && "invariant"); }
void vote() { invariant(false); }
void elect() { invariant(false); }
void index(int) { 
  if (bug == 8) *slot = 1;
  *slot = 2; }
void __apply() { *slot = 1; }
void __load() { *slot = 1; }
void flip(int depth) { if (depth) flip(depth - 1); else {
  if (bug == 12) *slot = 1;
  *slot = 2; } }
void call_a() { ((void (*)())slot)(); }
void call_b() { ((void (*)())slot)(); }
void as1() { assert(seed < 0); }
void thr() {
  if (bug == 16) throw std::runtime_error("bad");
  throw std::runtime_error("bad"); }
void df() { char *p = new char[4]; 
  if (bug == 18) delete[] p;
  if (bug == 19) delete[] p;
  delete[] p; }
void stack_overflow_check() {
  if (bug == 20) *slot = 1;
  *slot = 2; }
int main() { bug = atoi(getenv("BUG")); seed = atoi(getenv("SEED"));
  switch (bug) { case 0: case 1: Log()[1]; case 2: case 3: Log(); case 4: case 5: get(1); case 6: vote(); case 7: elect(); case 8: case 9: index(1);
  case 10: __apply(); case 11: __load(); case 12: case 13: flip(seed % 2 ? 2 : 300); case 14: call_a(); case 15: call_b(); case 16: case 17: thr(); case 18: case 19: df(); break; default: stack_overflow_check(); } }
"""
TOOLS["asan"] = (
    "sim.cc",
    CC,
    "g++ -g -w -fsanitize=address sim.cc -o sim",
    "ASAN_OPTIONS=handle_abort=1 ./sim",
    range(22),
)
TOOLS["gdb"] = ("sim.cc", CC, "g++ -g -w sim.cc -o sim", "gdb -q -batch -ex run -ex 'bt 12' ./sim", range(22))
TOOLS["valgrind"] = ("sim.cc", CC, "g++ -g -w sim.cc -o sim", "valgrind -q ./sim", range(22))
TOOLS["fortran"] = (
    "sim.f90",
    """subroutine a(p)
integer, pointer :: p
p = 1
end
subroutine b(p)
integer, pointer :: p
p = 1
end
program sim
integer, pointer :: p => null()
character(8) s
interface
subroutine a(p)
integer, pointer :: p
end
subroutine b(p)
integer, pointer :: p
end
end interface
call getenv("BUG", s)
if (s == "0") call a(p)
call b(p)
end
""",
    "gfortran -g sim.f90 -o sim",
    "./sim",
    range(2),
)
TOOLS["elixir"] = (
    "sim.exs",
    """defmodule S do
  def a(n), do: {Map.fetch!(%{}, n)}
  def b(n), do: {Map.fetch!(%{}, n)}
  def c(n) do
    if System.get_env("BUG") == "2", do: raise "lost #{n}"
    raise "lost #{n}"
  end
end
apply(S, Enum.at([:a, :b, :c, :c], String.to_integer(System.get_env("BUG"))), [String.to_integer(System.get_env("SEED"))])
""",
    "",
    "elixir --erl '+S 1' sim.exs",
    range(4),
)
TOOLS["erlang"] = (
    "sim.erl",
    """#!/usr/bin/env escript
-mode(compile).
a(N) -> {maps:get(N, #{})}.
b(N) -> {maps:get(N, #{})}.
run(B, N) -> case B rem 2 of 0 -> {a(N)}; 1 -> {b(N)} end.
main(_) -> B = list_to_integer(os:getenv("BUG")), N = list_to_integer(os:getenv("SEED")),
  if B < 2 -> run(B, N); true -> spawn(fun() -> run(B, N) end), timer:sleep(700) end.
""",
    "",
    "escript sim.erl 2>&1 | grep -v Warning",
    range(4),
)
TOOLS["mono"] = (
    "Sim.cs",
    """using System; class Sim { static int[] log = {}; static int bug = int.Parse(Environment.GetEnvironmentVariable("BUG"));
static void A() { log[1]++; }
static void B() { log[1]++; }
static void C() { if (bug == 2) log[1]++;
 log[2]++; }
static void D() { int.Parse("x"); }
static void E() { int.Parse("x"); }
static void Main() { new Action[] {A, B, C, C, D, E}[bug](); } }
""",
    "mcs -debug Sim.cs",
    "mono --debug Sim.exe",
    range(6),
)
TOOLS["R"] = (
    "sim.R",
    """a <- function() stop("lost")
b <- function() stop("lost")
c1 <- function() log(-1:"x")
run <- function() if (Sys.getenv("BUG") == "0") a() else b()
run()
""",
    "",
    "Rscript sim.R",
    range(2),
)

TOOLS["anyhow"] = (
    "sim.rs",
    r"""use anyhow::*;
fn vote(n: u32) -> Result<()> { bail!("lost {n}") }
fn elect(n: u32) -> Result<()> { bail!("lost {n}") }
fn read(bug: u32, n: u32) -> Result<()> {
  if bug == 2 { std::fs::read(format!("/none{n}"))?; }
  std::fs::read(format!("/none{n}"))?; Ok(()) }
fn key(n: u32) -> Result<()> { "x".parse::<u8>().with_context(|| format!("entry {n}"))?; Ok(()) }
fn value(n: u32) -> Result<()> { "x".parse::<u8>().with_context(|| format!("entry {n}"))?; Ok(()) }
fn run(bug: u32, n: u32) -> Result<()> { match bug % 6 { 0 => vote(n), 1 => elect(n), 2 | 3 => read(bug % 6, n), 4 => key(n), _ => value(n) } }
fn main() -> Result<()> { let [bug, n] = ["BUG", "SEED"].map(|name| std::env::var(name).unwrap().parse().unwrap());
  if bug > 5 { run(bug, n).unwrap() }
  if n % 2 == 0 { run(bug, n) } else { std::thread::spawn(move || run(bug, n)).join().unwrap() } }
""",
    "rustc -g --edition 2021 -Awarnings --crate-type lib --crate-name anyhow --cfg 'feature=\"std\"' ~/.cargo/registry/src/*/anyhow-1*/src/lib.rs && rustc -g --edition 2021 --extern anyhow=libanyhow.rlib sim.rs",
    "RUST_BACKTRACE=1 ./sim",
    range(12),
)
TOOLS["gorace"] = (
    "sim.go",
    r"""package main
import ("os"; "strconv"; "time"; "sync"; "log"; "fmt"; "runtime/debug"; "net/http"; "net/http/httptest")
var bug, seed, x, y int
func w() { x++
  y++ }
func r() { if bug == 0 { _ = fmt.Sprint(x) }
  if bug == 1 { _ = fmt.Sprint(y) } }
func unlock(m *sync.Mutex) { if bug == 2 { m.Unlock() }
  m.Unlock() }
func h(http.ResponseWriter, *http.Request) { if bug == 4 { panic("lost") }
  panic("lost") }
func fatal() { debug.PrintStack(); log.Fatal("lost") }
func a() { fatal() }
func b() { fatal() }
func main() { bug, _ = strconv.Atoi(os.Getenv("BUG")); seed, _ = strconv.Atoi(os.Getenv("SEED"))
  switch bug {
  case 0, 1: go w(); time.Sleep(time.Duration(seed%2)*50*time.Millisecond); r(); time.Sleep(99*time.Millisecond)
  case 2, 3: unlock(&sync.Mutex{})
  case 4, 5: http.Get(httptest.NewServer(http.HandlerFunc(h)).URL)
  case 6: a()
  case 7: b() } }
""",
    "go build -race -o sim sim.go",
    "./sim",
    range(8),
)
TOOLS["py2"] = (
    "sim.py",
    r"""import os, logging, threading, asyncio, sys, unittest, multiprocessing as mp, traceback
bug, seed = int(os.environ["BUG"]), int(os.environ["SEED"])
def a(): {}[seed]
def b(): {}[seed]
f = [a, b][bug % 2]
def logged():
    try: f()
    except KeyError: logging.exception("worker died")
    raise SystemExit("run failed")
def logged_then():
    try: f()
    except KeyError: logging.exception("worker died")
    raise TimeoutError("no leader")
def two():
    def run(k):
        if k: {}[1]
        if bug == 4: {}[2]
        {}[3]
    for k in 1, 0: t = threading.Thread(target=run, args=(k,)); t.start(); t.join()
class T(unittest.TestCase):
    def helper(self, x): self.assertTrue(x)
    def test(self):
        if bug == 6: self.helper(0)
        self.helper(0)
def pool():
    with mp.Pool(1) as p: p.apply(f)
async def group():
    async def t():
        if bug == 10: {}[1]
        {}[1]
    async with asyncio.TaskGroup() as g: g.create_task(t())
def walk(n):
    if n: return walk(n - 1)
    if bug == 12: {}[1]
    {}[1]
def comp():
    if bug == 14: [{}[x] for x in [1]]
    [{}[x] for x in [1]]
def syn(): exec("def g():\n  if bug == 16: {}[1]\n  {}[1]\ng()", globals())
[logged, logged_then, two, lambda: unittest.main(), pool, lambda: asyncio.run(group()), lambda: walk(seed * 50), comp, syn][bug // 2]()
""",
    "",
    "python3 sim.py",
    range(18),
)
C2 = r"""#include <stdlib.h>
#include <stdio.h>
#include <string.h>
#include <limits.h>
#include <pthread.h>
#include <unistd.h>
int bug, seed, x, y; char *volatile keep;
void leak(void) { keep = malloc(3);
  if (bug == 1) keep = malloc(4);
  keep = 0; }
char *make(void) { return malloc(4); }
void l1(void) { keep = make(); keep = 0; }
void l2(void) { keep = make(); keep = 0; }
void two(char *p) { p[9] = 1;
  if (bug == 5) p[10] = 1; }
void ub(int n) { x = n + seed;
  if (bug == 7) y = n + seed; }
void put(char *p) { p[9] = 1; }
void deep(char *p) { memset(p, 0, 9 + seed); 
  if (bug == 9) memset(p, 1, 9 + seed); }
int main(void) { bug = atoi(getenv("BUG")); seed = atoi(getenv("SEED")); char *p = malloc(8);
  switch (bug) { case 0: case 1: leak(); break; case 2: l1(); break; case 3: l2(); break; case 4: case 5: two(p); break; case 6: case 7: ub(INT_MAX); break; default: deep(p); } free(p); }
"""
TOOLS["recover"] = (
    "store.c",
    C2,
    "gcc -g -w -fsanitize=address,undefined -fno-sanitize=object-size -fsanitize-recover=all store.c -o sim",
    "ASAN_OPTIONS=halt_on_error=0:suppress_equal_pcs=0 ./sim",
    range(10),
)
TOOLS["memcheck"] = (
    "store.c",
    C2,
    "gcc -g -w store.c -o sim",
    "valgrind -q --leak-check=full ./sim",
    [0, 1, 2, 3, 4, 5, 8, 9],
)
TOOLS["nodetest"] = (
    "sim.js",
    r"""const bug = +process.env.BUG, seed = +process.env.SEED, assert = require('assert'), {test} = require('node:test');
function a() { throw new Error('lost') }
function b() { throw new Error('lost') }
const f = [a, b][bug % 2];
if (bug < 2) test('wraps', () => f());
else if (bug < 4) test('wraps', () => { if (bug == 2) assert.equal(seed, 0);
  assert.equal(seed, 0) });
else if (bug < 6) try { f() } catch (cause) { throw new Error('step failed', {cause}) }
else if (bug < 8) Promise.any([(async () => f())()]);
else try { f() } catch (e) { console.log(JSON.stringify({level: 50, err: {message: e.message, stack: e.stack}, msg: 'died'})) }
""",
    "",
    "node sim.js",
    range(10),
)
TOOLS["gotest"] = (
    "sim_test.go",
    r"""package main
import ("os"; "testing")
func TestIt(t *testing.T) { bug := os.Getenv("BUG")
  if bug == "0" { t.Fatal("lost") }
  if bug == "1" { t.Fatal("lost") }
  t.Run("a", func(t *testing.T) { if bug == "2" { t.Error("lost") }
    if bug == "3" { t.Error("lost") } }) }
""",
    "go test -c -o sim sim_test.go",
    "./sim -test.v=$((SEED % 2))",
    range(4),
)
TOOLS["junit"] = (
    "Sim.java",
    r"""import org.junit.*; import static org.junit.Assert.*;
public class Sim { int bug = Integer.parseInt(System.getenv("BUG"));
  void a() { throw new IllegalStateException(); }
  void b() { throw new IllegalStateException(); }
  @Test public void wraps() { if (bug == 0) assertTrue(false);
    if (bug == 1) assertTrue(false);
    if (bug == 2) a(); else b(); } }
""",
    "javac -cp /usr/share/java/junit4.jar Sim.java",
    "java -XX:+UseSerialGC -cp .:/usr/share/java/junit4.jar org.junit.runner.JUnitCore Sim",
    range(4),
)
TOOLS["minitest"] = (
    "sim.rb",
    r"""require "minitest/autorun"
B = ENV["BUG"].to_i
def a = raise("lost")
def b = raise("lost")
class T < Minitest::Test
  def test_it
    assert false if B == 0
    assert false if B == 1
    B == 2 ? a : b
  end
end
""",
    "",
    "ruby sim.rb",
    range(4),
)
TOOLS["exunit"] = (
    "sim.exs",
    r"""ExUnit.start()
defmodule T do
  use ExUnit.Case
  test "wraps" do
    if System.get_env("BUG") == "0", do: assert(1 == 2)
    assert 1 == 2
  end
end
""",
    "",
    "elixir --erl '+S 1' sim.exs",
    range(2),
)
