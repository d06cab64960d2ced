# A damaged file of the levels stayed as garbage

- **Found by** the simulation's seed 1908, whose history has changed since.
- **Showed as** a file that no table held, and that was never deleted.
- **Cause.** A file's label says where its table would hold it. With the label damaged, the collector was in doubt, and kept the file.
- **Fix.** In the levels it then reads all the tables' lists, which name every live file. A partition's damaged file still stays, since an operator may want it.
- **Cost.** One read of each list for each such file.
- **Test.** `a_dead_builders_file_is_collected_even_if_it_is_damaged`.
