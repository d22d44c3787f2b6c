# A shifting list or a 404 cancelled controls

**Found by** outside testing, `gateways/list-that-shifts-cancels-a-control` and a lead; the rest by reading.

**How it showed.** A control that slid between two pages was answered with cancelled. One 404 on a list cancelled all of it, and one on the default lifted the standing limit. An absolute link failed every poll. A slow answer about the time moved the whole schedule.

**Cause.** The library joins pages blindly, reads 404 as an empty list, and appends each link to the server's address. The server's time was compared with ours after the answer only.

**Fix.** `ieee2030_5/resources.py` reads a list of several pages until two reads agree, and resolves links. What gives 404 stays as last read, and the schedule then ends only orders that it has itself asked for. The clock is corrected only by what an answer rules out.

**Test.** `gateway/test_utility_server.py`.
