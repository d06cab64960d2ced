# The page's default view left out the gone bugs of another kind

**Found by:** a tester of the page, a model. Another saw that its script had stopped checking the default view.

**How it showed.** Monday had a `crash` and a `panic`, and Tuesday only the crash. Against Monday the page showed no bug as gone, and no hint of the panic.

**Cause.** It chose `crash` alone by this tree's kinds, and offered only this tree's others.

**Fix.** If only the earlier tree has others, it asks for `@crash`, and shows the command that gives the same. That counts no further crash of this tree. If this tree has others too, the page offers them all, as before.

**Cost.** A comparison also reads the earlier tree's description. A crash with the text of an earlier panic is then `ongoing`, as with `--kinds @crash`.

**Test.** The script `page_leaves_out_bugs_that_are_gone`, as its finder wrote it.
