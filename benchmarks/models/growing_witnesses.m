-- A Murphi model of a box whose witnesses grow, for `rumur-run --deadlock-detection off growing_witnesses.m`.
-- The box dies at any step. Its disk, with its list of witnesses, may be lost or put back to any earlier image. Any
-- neighbors may be down at a start, any overhears a copy, and one loses its disk. Starts follow each other: twins are
-- left out. journal/decisions/one-home-at-a-time.md

const
  NEIGHBORS: 4;
  EPOCHS: 3;
  FEWEST: 1;  -- witnesses of any start. With 0, an image of a box that was alone misses what it cannot hear of
  OLD_IMAGES: 1;
  RECORD_NAMES_THEM: 1;  -- with 0 an old image polls too few; and without those, newcomers outvote the only holder
  STORES_ON_ALL: 1;  -- with 0, the witness that an old image asks may never have got the longer list
  WRITES_TWICE: 1;  -- with 0, a longer list that was cut short hides what the shorter one has stored since
  UPGRADED: 0;  -- with 1 it begins on a record of 0.4.0, which names no witnesses, and on that release's list
  TRUSTS_ANY_LIST: 0;  -- with 1, such a record counts as naming those of any start, and newcomers outvote its holders

type
  neighbor: scalarset(NEIGHBORS);
  count: 0 .. NEIGHBORS;
  epoch: 0 .. EPOCHS;
  version: 0 .. 4 * EPOCHS + 3;  -- of each epoch: the claim, the adoption, the adoption once more, and a cut
  list: array [neighbor] of boolean;
  disk: record is_blank, has_old_list: boolean; witnesses: list; newest: version; claimed: epoch; end;

var
  own, image: disk;
  held: array [neighbor] of version;
  granted: array [neighbor] of epoch;
  has_caught_up, answers, ever: list;
  adoptions: array [epoch] of record is_made, has_cut, is_growing: boolean; witnesses: list; end;
  stage: enum { released, down, listing, polling, storing, current };
  is_acknowledged, has_lost_a_witness: boolean;

function size(some: list): count;
var n: count;
begin
  n := 0;
  for w: neighbor do if some[w] then n := n + 1; end; end;
  return n;
end;

function majority(): count;
begin
  if size(own.witnesses) = 0 then return 0; end;
  return size(own.witnesses) / 2 + 1;
end;

function copies(): count;
var n: count;
begin
  n := 0;
  for w: neighbor do if own.witnesses[w] & held[w] = own.newest then n := n + 1; end; end;
  return n;
end;

function is_won(): boolean;
var knowing, unproven: count;
begin
  knowing := 0; unproven := 0;
  for w: neighbor do
    if answers[w] & has_caught_up[w] then knowing := knowing + 1;
    elsif answers[w] & held[w] > 0 then unproven := unproven + 1; end;
  end;
  if unproven > 0 then knowing := knowing + unproven - 1; end;
  return size(answers) = size(own.witnesses)
    | (size(answers) >= majority() & knowing + majority() > size(own.witnesses));
end;

function has_cut(v: version): boolean;
begin return v % 4 = 3 | (v > 0 & adoptions[v / 4].has_cut); end;

function is_growing(v: version): boolean;
begin return v % 4 = 1 & adoptions[v / 4].is_growing; end;

startstate begin
  clear own; own.is_blank := true; image := own;
  clear held; clear granted; clear has_caught_up; clear answers; clear ever; clear adoptions;
  stage := down; is_acknowledged := false; has_lost_a_witness := false;
  if UPGRADED = 1 then
    stage := released; own.is_blank := false; own.has_old_list := true; own.claimed := 1; own.newest := 5;
    adoptions[1].is_made := true;
  end;
end;

ruleset w: neighbor do
  rule "0.4.0 has a witness" stage = released ==> begin own.witnesses[w] := true; ever[w] := true; end;
  rule "0.4.0 stores" stage = released ==> begin held[w] := own.newest; granted[w] := 1; end;
end;
rule "0.4.0 cuts" stage = released ==> begin own.newest := 7; end;
rule "it is upgraded" stage = released & size(own.witnesses) >= FEWEST & copies() >= majority() ==> begin
  stage := down; is_acknowledged := own.newest = 7;
end;

rule "the box dies" stage != down & stage != released & size(own.witnesses) >= FEWEST ==> begin stage := down; clear answers; end;
rule "an image is taken" stage = down & OLD_IMAGES = 1 ==> begin image := own; end;
rule "it is put back" stage = down ==> begin own := image; end;
rule "its disk is lost" stage = down ==> begin clear own; own.is_blank := true; end;

rule "it starts" stage = down ==> begin
  if own.is_blank then own.witnesses := ever; own.is_blank := false; end;  -- the office lists all that exist
  stage := listing;
end;

rule "it polls" stage = listing & size(own.witnesses) >= FEWEST ==> begin stage := polling; end;

ruleset w: neighbor do
  rule "it takes a neighbor as a witness" stage = listing & !own.witnesses[w] ==> begin
    own.witnesses[w] := true; ever[w] := true; own.has_old_list := false;
  end;
  rule "a witness answers" stage = polling & own.witnesses[w] ==> begin answers[w] := true; end;
  rule "a neighbor stores" stage = storing | stage = current ==> begin
    if granted[w] <= own.claimed then held[w] := own.newest; granted[w] := own.claimed; end;
  end;
  rule "a witness is briefed" stage = current & own.witnesses[w] & held[w] = own.newest ==> begin
    has_caught_up[w] := true;
  end;
  rule "a neighbor restarts" stage = down ==> begin has_caught_up[w] := false; end;
  -- With a single witness that would be two of two disks.
  rule "a neighbor loses its disk" stage = down & !has_lost_a_witness & FEWEST > 1 ==> begin
    held[w] := 0; granted[w] := 0; has_caught_up[w] := false; has_lost_a_witness := true;
  end;
end;

ruleset gives_up: boolean do  -- growing, since one is silent
rule "the poll is won" stage = polling & is_won() ==>
var found: version; highest: epoch; lacks_some, grows: boolean;
begin
  found := own.newest; highest := own.claimed;
  for w: neighbor do
    if answers[w] & held[w] > found then found := held[w]; end;
    if answers[w] & granted[w] > highest then highest := granted[w]; end;
  end;
  lacks_some := exists w: neighbor do adoptions[found / 4].witnesses[w] & !own.witnesses[w] end;
  grows := RECORD_NAMES_THEM = 1 & (found = 0 | (is_growing(found) & WRITES_TWICE = 1)
    | size(adoptions[found / 4].witnesses) < size(own.witnesses));
  if UPGRADED = 1 & found / 4 = 1 then grows := !own.has_old_list & TRUSTS_ANY_LIST = 0; end;
  stage := down;
  if highest < EPOCHS then
    own.claimed := highest + 1;
    for w: neighbor do if answers[w] then granted[w] := own.claimed; end; end;
    if RECORD_NAMES_THEM = 1 & lacks_some then
      for w: neighbor do own.witnesses[w] := own.witnesses[w] | adoptions[found / 4].witnesses[w]; end;
      own.has_old_list := false;
    elsif !grows | size(answers) = size(own.witnesses) then
      assert has_cut(found) | !is_acknowledged "an acknowledged cut is lost";
      adoptions[own.claimed].has_cut := has_cut(found);
      adoptions[own.claimed].is_growing := grows;
      adoptions[own.claimed].witnesses := own.witnesses;
      assert RECORD_NAMES_THEM = 0 | !adoptions[own.claimed].is_made
        | forall w: neighbor do held[w] / 4 != own.claimed end "a version has two contents";
      adoptions[own.claimed].is_made := true;
      own.newest := 4 * own.claimed + 1;
      stage := storing;
    elsif found / 4 > UPGRADED & gives_up then
      own.witnesses := adoptions[found / 4].witnesses; own.has_old_list := false;
    end;
  end;
  clear answers;
end;
end;

rule "enough have stored it" stage = storing & copies() >= majority() ==> begin
  if !is_growing(own.newest) then
    is_acknowledged := is_acknowledged | own.newest % 4 = 3;
    stage := current;
  elsif STORES_ON_ALL = 0 | copies() = size(own.witnesses) then
    own.newest := own.newest + 1;
  end;
end;

rule "a cut is proposed" stage = current & !has_cut(own.newest) ==> begin
  own.newest := 4 * own.claimed + 3; stage := storing;
end;
