# Scripts that are solved by admittances imported wrongly

**How it showed.** Under `LoadModel=Admittance`, a generator of model 3 imported 0.021 pu off OpenDSS, and one of model 6 by 0.043. A script that ends in `Set Mode=Direct` was 0.006 off.

**Cause.** Each generator became an admittance of its own kW, but OpenDSS gives those two models another. The direct mode was taken for a snapshot.

**Fix.** A generator is scaled to the admittance that OpenDSS had for it. A script that ends in the direct mode is read under that load model.

**Wrong guess.** The direct mode then differed by 0.01 pu under a `GenMult`, which I took for a stale matrix. That mode ignores `GenMult` and `LoadMult`, and so does the import now.

**Found later.** That mode runs no controls either, so a regulator imported 0.066 pu off. And the mode outlasted `Clear`.
After `AllocateLoads` with no solution to follow that renews them, OpenDSS solves with the loads' old power, though it shows their new kW. The import takes the kW shown.

**Tests.** `test_a_solution_by_admittances_is_as_written`, and the three after it.
