"""The pilot rig: real agents against EPRI's OpenDER inverters behind Modbus servers, with OpenDSS as the grid."""
