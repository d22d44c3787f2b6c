-- A Murphi model of one name that several cells are asked to install, for
-- `rumur-run --deadlock-detection off cell_names.m`. Any cell may be dark, or crash, at any moment.
-- Once the plain name has led a command to one device, it must never lead one to another.
-- A cell's ledger is one word here: giving_up.m has how its hosts keep it.

const
  CELLS: 3;
  TAGS: 1;  -- with 0, a cell that hears nothing gives the plain name, and two devices have it
  ASKS_AGAIN: 1;  -- with 0, a command takes a tagged device while another cell is installing the plain name
  TELLS_OF_ASKING: 1;  -- with 0, likewise

type
  cell: 1 .. CELLS;
  word: enum {unheard, free, unsure, plain, tagged};

var
  stored: array [cell] of word;
  is_asking: array [cell] of boolean;
  verdicts: array [cell] of array [cell] of word;
  answers: array [cell] of word;  -- to an operator's command
  was_tagged: array [cell] of boolean;  -- by its first round of answers
  meant: 0 .. CELLS;
  is_misled: boolean;

function answered(w: word): 0 .. CELLS;
var count: 0 .. CELLS;
begin
  count := 0;
  for c: cell do if answers[c] = w then count := count + 1; end; end;
  return count;
end;

startstate
  clear is_asking; clear verdicts; clear answers; clear was_tagged; clear meant; clear is_misled;
  for c: cell do stored[c] := free; end;
end;

ruleset c: cell do
  rule "hold the name back, and ask" stored[c] = free & !is_asking[c] ==> is_asking[c] := true; end;
  rule "give up, or crash" is_asking[c] ==> is_asking[c] := false; clear verdicts[c]; end;

  ruleset other: cell do
    rule "verdict" is_asking[c] & other != c & verdicts[c][other] = unheard ==>
      verdicts[c][other] := is_asking[other] ? unsure : stored[other];
    end;
  end;

  rule "install" is_asking[c] & forall o: cell do verdicts[c][o] != plain & verdicts[c][o] != tagged end ==>
    stored[c] := (TAGS = 0 | forall o: cell do o = c | verdicts[c][o] = free end) ? plain : tagged;
    is_asking[c] := false; clear verdicts[c];
  end;

  rule "answer a command" answers[c] = unheard & !(is_asking[c] & TELLS_OF_ASKING = 1) ==>
    answers[c] := stored[c];
  end;
  rule "ask again" answers[c] = tagged ==> clear answers; was_tagged[c] := true; end;

  rule "send the change"
    answered(plain) + answered(tagged) = 1
    & (answers[c] = plain | (answers[c] = tagged & answered(unheard) = 0 & (ASKS_AGAIN = 0 | was_tagged[c])))
  ==>
    is_misled := meant != 0 & meant != c;
    meant := c;
    clear answers; clear was_tagged;
  end;
end;

rule "try again" begin clear answers; clear was_tagged; end;

invariant "no two devices have one name"
  forall a: cell do forall b: cell do a = b | stored[a] != plain | stored[b] != plain end end;
invariant "a name leads to one device" !is_misled;
